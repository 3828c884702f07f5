#include "protocol/packing.hpp"

#include <zstd.h>

#include "base/codec.hpp"
#include "model/limits.hpp"

// `packed` is one Zstandard frame of each content in turn, as base/codec.hpp encodes a Page.
namespace strake::protocol {
namespace {

constexpr int fastest_level = 1;

template <class AnyPages, class Each>
void for_each_content(AnyPages& pages, Each each) {
  for (auto* some : {&pages.pages, &pages.upkeep, &pages.reached, &pages.followed}) {
    for (auto& reply : *some) each(reply.content);
  }
}

// What is left of a damaged page stays in its place, where the server sees not to track it.
const Page& to_pack(const Page& content) {
  static const Page none;
  return content.whole() ? content : none;
}

std::size_t unpack_pages(Pages& pages) {
  const Buffer packed = std::exchange(pages.packed, std::nullopt).value();
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > limits::packed_pages) throw Malformed("its pages unpack to too much");
  const Buffer plain = Buffer::build(size, [&](std::byte* to) {
    if (ZSTD_decompress(to, size, packed.data(), packed.size()) != size) {
      throw Malformed("its pages do not unpack");
    }
  });
  Decoder decoder(plain.bytes());
  for_each_content(pages, [&](Page& content) {
    if (Page unpacked = decoder.get<Page>(); unpacked.size() > 0) content = std::move(unpacked);
  });
  if (!decoder.done()) throw Malformed("it has packed bytes left over");
  return size - std::min<std::size_t>(size, packed.size());
}

}  // namespace

std::size_t content_bytes(const Pages& pages) {
  std::size_t bytes = 0;
  for_each_content(pages, [&](const Page& content) { bytes += to_pack(content).size(); });
  return bytes;
}

bool pack(Pages& pages) {
  std::size_t size = 0;
  for_each_content(pages, [&](const Page& content) { size += encoded_size(to_pack(content)); });
  if (size > limits::packed_pages) return false;
  const Buffer plain = Buffer::build(size, [&](std::byte* to) {
    Encoder encoder([&](Bytes piece) { to = copy_bytes(piece, to); });
    for_each_content(pages, [&](const Page& content) { encoder.put(to_pack(content)); });
  });
  const std::size_t room = content_bytes(pages) / 8 * 7;
  std::size_t used = 0;
  const Buffer packed = Buffer::build(room, [&](std::byte* to) {
    used = ZSTD_compress(to, room, plain.data(), size, fastest_level);
  });
  if (ZSTD_isError(used) != 0) return false;
  pages.packed = packed.part(0, used);
  for_each_content(pages, [](Page& content) {
    if (content.whole()) content = {};
  });
  return true;
}

std::size_t unpack(ServerFrame& frame) {
  auto* message = std::get_if<ServerMessage>(&frame);
  std::optional<std::size_t> saved;
  for (Answer& answer : message != nullptr ? std::span(message->answers) : std::span<Answer>()) {
    auto* pages = std::get_if<Pages>(&answer.reply);
    if (pages == nullptr || !pages->packed) continue;
    if (saved) throw Malformed("it has more than one packed reply");
    saved = unpack_pages(*pages);
  }
  return saved.value_or(0);
}

}  // namespace strake::protocol
