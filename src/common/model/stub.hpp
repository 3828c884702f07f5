#pragma once
#include <optional>
#include <vector>

#include "model/limits.hpp"
#include "model/page.hpp"

namespace strake {

[[nodiscard]] inline bool holds_chunk(const Page& page) {
  return page.count() == 1 && page[0].serial == chunk_serial && page[0].kind == Kind::internal;
}

// What a page stores for a large object, whose bytes are in chunks, each alone on a page.
// docs/internals/objects.md has the format.
struct Stub {
  static constexpr std::uint32_t known_format = 1;
  static constexpr std::size_t chunk_size = limits::stored_object;
  // A stub lists this many chunks itself. Beyond that, it lists chunks that hold the list.
  static constexpr std::size_t direct_chunks = 64;

  std::uint32_t format = known_format;
  std::uint32_t revision = 0;
  std::uint64_t size = 0;
  std::vector<PageId> pages;
  bool operator==(const Stub&) const = default;

  // Nothing if it is damaged, or in a newer format.
  [[nodiscard]] static std::optional<Stub> read(Bytes bytes);

  // These are for an object of `size` bytes.
  [[nodiscard]] static constexpr std::size_t chunks_for(std::uint64_t size) {
    return (size + chunk_size - 1) / chunk_size;
  }
  [[nodiscard]] static constexpr bool is_direct(std::uint64_t size) {
    return chunks_for(size) <= direct_chunks;
  }
  [[nodiscard]] static constexpr std::size_t pages_for(std::uint64_t size) {
    return is_direct(size) ? chunks_for(size) : chunks_for(chunks_for(size) * sizeof(PageId));
  }

  // A list that names a chunk twice is damaged: a change to one place would change the other.
  [[nodiscard]] static bool has_repeats(std::span<const PageId> chunks);
  // Nothing unless the object is a sound stub that lists its chunks itself.
  [[nodiscard]] static std::optional<Stub> direct(const Object& object);
};

}  // namespace strake
