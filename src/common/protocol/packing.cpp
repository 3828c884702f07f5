#include "protocol/packing.hpp"

#include <zstd.h>

#include "base/codec.hpp"
#include "model/limits.hpp"

// Pages::packed is one Zstandard frame of a list of pages: the content of each PageReply in turn.
namespace strake::protocol {
namespace {

constexpr int fastest_level = 1;
constexpr std::size_t least_to_pack = 4 * limits::kib;
constexpr std::size_t most_to_pack = 8 * limits::mib;

// What is left of a damaged or forbidden page stays in its place, where the server looks for it.
template <class AnyPages, class Each>
void for_each_whole_content(AnyPages& pages, Each each) {
  for (auto* some : {&pages.pages, &pages.upkeep, &pages.reached, &pages.followed}) {
    for (auto& reply : *some) {
      if (reply.content.whole()) each(reply.content);
    }
  }
}

std::vector<Page> expand(const Buffer& packed) {
  // This also refuses a header that is unsound or has no size.
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > most_to_pack) throw Malformed("its pages unpack to too much");
  const Buffer plain = Buffer::build(size, [&](std::byte* to) {
    if (ZSTD_decompress(to, size, packed.data(), packed.size()) != size) {
      throw Malformed("its pages do not unpack");
    }
  });
  return decode<std::vector<Page>>(plain.bytes());
}

}  // namespace

bool is_worth_packing(const Pages& pages) {
  std::size_t bytes = encoded_size(std::vector<Page>());
  for_each_whole_content(pages, [&](const Page& content) { bytes += encoded_size(content); });
  return bytes >= least_to_pack && bytes <= most_to_pack;
}

Buffer take_contents(Pages& pages) {
  std::vector<Page> contents;
  for_each_whole_content(pages,
                         [&](Page& content) { contents.push_back(std::exchange(content, {})); });
  return encode(contents);
}

Buffer compress(const Buffer& contents) {
  const std::size_t room = ZSTD_compressBound(contents.size());
  std::size_t used = 0;
  const Buffer packed = Buffer::build(room, [&](std::byte* to) {
    used = ZSTD_compress(to, room, contents.data(), contents.size(), fastest_level);
  });
  if (ZSTD_isError(used) != 0) throw std::bad_alloc();  // With that room, nothing else can fail.
  return Buffer::copy(packed.bytes().first(used));
}

void unpack(ServerFrame& frame) {
  auto* message = std::get_if<ServerMessage>(&frame);
  if (message == nullptr) return;
  for (bool has_unpacked = false; Answer & answer : message->answers) {
    auto* pages = std::get_if<Pages>(&answer.reply);
    if (pages == nullptr || !pages->packed) continue;
    if (std::exchange(has_unpacked, true)) throw Malformed("it has more than one packed reply");
    std::vector<Page> contents = expand(*pages->packed);
    pages->packed.reset();
    auto next = contents.begin();
    for_each_whole_content(*pages, [&](Page& content) {
      if (next == contents.end()) throw Malformed("it has too few packed pages");
      content = std::move(*next++);
    });
    if (next != contents.end()) throw Malformed("it has too many packed pages");
  }
}

}  // namespace strake::protocol
