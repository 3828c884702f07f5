#include "model/remnant.hpp"

#include <strake/errors.hpp>

#include "base/codec.hpp"

namespace strake {
namespace {

constexpr std::uint64_t remnant_mark = std::uint64_t{1} << 63;

}  // namespace

void Remnant::Loss::raise() const {
  if (commit == forbidden) throw Denied(cause);
  throw Corrupt(cause);
}

bool Remnant::is_encoded_in(Bytes image) {
  return image.size() >= sizeof remnant_mark && load<std::uint64_t>(image.data()) >= remnant_mark;
}

Remnant Remnant::parse(const Buffer& image) {
  Decoder decoder(image.bytes());
  const Bytes objects = decoder.take(decoder.get<std::uint64_t>() - remnant_mark);
  if (is_encoded_in(objects)) throw Malformed("what is left of a page is itself damaged");
  return {Page::parse(image.part(sizeof remnant_mark, objects.size())), decode<Loss>(decoder)};
}

std::optional<Remnant> Remnant::of(const Page& page) {
  return page.whole() ? std::nullopt : std::optional(parse(page.encoded()));
}

Page Remnant::as_page() const {
  if (loss.serials.empty()) return objects;
  const std::size_t size = sizeof remnant_mark + objects.size() + encoded_size(loss);
  return Page::parse(Buffer::build(size, [&](std::byte* image) {
    store<std::uint64_t>(image, remnant_mark | objects.size());
    copy_bytes(objects.encoded().bytes(), image + sizeof remnant_mark);
    encode_into(image + sizeof remnant_mark + objects.size(), loss);
  }));
}

bool Remnant::is_denial(const Page& page) {
  return !page.whole() && parse(page.encoded()).loss.commit == Loss::forbidden;
}

Page Remnant::known_part(const Page& page) {
  return page.whole() ? page : parse(page.encoded()).objects;
}

}  // namespace strake
