#include "model/remnant.hpp"

#include "base/codec.hpp"

namespace strake {
namespace {

constexpr std::uint64_t remnant_mark = std::uint64_t{1} << 63;

struct RemnantTrailer {
  ObjectSet erased;
  CommitNumber lost_through = 0;
};

}  // namespace

bool Remnant::is_encoded_in(Bytes image) {
  return image.size() >= sizeof remnant_mark && load<std::uint64_t>(image.data()) >= remnant_mark;
}

Remnant Remnant::parse(const Buffer& image) {
  Decoder decoder(image.bytes());
  const Bytes objects = decoder.take(decoder.get<std::uint64_t>() - remnant_mark);
  if (is_encoded_in(objects)) throw Malformed("what is left of a page is itself damaged");
  auto [erased, lost_through] = decode<RemnantTrailer>(decoder);
  return {Page::parse(image.part(sizeof remnant_mark, objects.size())), std::move(erased),
          lost_through};
}

std::optional<Remnant> Remnant::of(const Page& page) {
  return page.whole() ? std::nullopt : std::optional(parse(page.encoded()));
}

Page Remnant::as_page() const {
  const RemnantTrailer trailer{erased, lost_through};
  const std::size_t size = sizeof remnant_mark + objects.size() + encoded_size(trailer);
  return Page::parse(Buffer::build(size, [&](std::byte* image) {
    store<std::uint64_t>(image, remnant_mark | objects.size());
    encode_into(copy_bytes(objects.encoded().bytes(), image + sizeof remnant_mark), trailer);
  }));
}

ObjectSet Remnant::known() const {
  ObjectSet present;
  for (std::size_t index = 0; index < objects.count(); ++index) present.add(objects.serial(index));
  present.add(erased);
  return present;
}

}  // namespace strake
