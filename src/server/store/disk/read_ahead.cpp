#include "store/disk/read_ahead.hpp"

namespace strake::storage {

Bytes ReadAhead::at(std::uint64_t offset, std::uint64_t size) {
  if (const Bytes rest = rest_of_chunk(offset); size <= rest.size()) return rest.first(size);
  joined_.clear();
  while (joined_.size() < size) {
    const Bytes rest = rest_of_chunk(offset + joined_.size());
    const Bytes piece = rest.first(std::min(rest.size(), size - joined_.size()));
    joined_.insert(joined_.end(), piece.begin(), piece.end());
  }
  return joined_;
}

Bytes ReadAhead::rest_of_chunk(std::uint64_t offset) {
  const std::uint64_t begin = round_down(offset, chunk_bytes_);
  Chunk& chunk = request(begin);
  chunk.arrival.get();
  if (begin + chunk_bytes_ < end_) request(begin + chunk_bytes_);
  return chunk.bytes.subspan(offset - begin);
}

ReadAhead::Chunk& ReadAhead::request(std::uint64_t offset) {
  Chunk& chunk = chunks_[offset / chunk_bytes_ % chunks_.size()];
  if (chunk.offset == offset) return chunk;
  chunk.arrival = {};
  chunk.offset.reset();
  auto [file, position] = locate_(offset);
  const auto into = chunk.memory.get(chunk_bytes_);
  chunk.bytes = into;
  chunk.file = std::move(file);
  chunk.arrival = chunk.file->read_soon({position, into});
  chunk.offset = offset;
  return chunk;
}

}  // namespace strake::storage
