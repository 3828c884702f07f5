#pragma once
#include <array>
#include <functional>

#include "store/disk/frame.hpp"

namespace strake::storage {

// Reads a long stream in chunks, fetching the next while its user works on the last.
class ReadAhead {
 public:
  // The file that holds the chunk at an offset of the stream, and where in that file it lies.
  using Locate = std::function<std::pair<std::unique_ptr<File>, std::uint64_t>(std::uint64_t)>;

  // Nothing from `end` on is fetched unless it is asked for.
  ReadAhead(Locate locate, std::uint64_t chunk_bytes, std::uint64_t end)
      : locate_(std::move(locate)), chunk_bytes_(chunk_bytes), end_(end) {}

  // Lasts until the next call.
  [[nodiscard]] Bytes at(std::uint64_t offset, std::uint64_t size);
  void set_end(std::uint64_t end) { end_ = end; }

 private:
  struct Chunk {
    std::optional<std::uint64_t> offset;
    Blocks memory;
    Bytes bytes;
    std::unique_ptr<File> file;
    // Last, as it uses the rest until it is destroyed. Shared, so that it keeps its error.
    std::shared_future<void> arrival;
  };

  Chunk& request(std::uint64_t offset);
  // From `offset` to the end of its chunk.
  [[nodiscard]] Bytes rest_of_chunk(std::uint64_t offset);

  const Locate locate_;
  const std::uint64_t chunk_bytes_;
  std::uint64_t end_;
  std::array<Chunk, 2> chunks_;
  std::vector<std::byte> joined_;
};

}  // namespace strake::storage
