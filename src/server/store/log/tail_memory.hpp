#pragma once
#include <vector>

#include "base/mutex.hpp"
#include "store/disk/frame.hpp"

namespace strake::storage {

// The memory in which groups are laid out for the disk, and where they stay until they are folded.
// It comes in equal chunks that are reused: given back to the heap, they would be cut up for small
// objects, and the heap would grow.
class TailMemory {
 public:
  struct Room {
    std::span<std::byte> bytes;
    Buffer keeper;  // The same bytes.
  };

  explicit TailMemory(std::size_t chunk_bytes) : chunk_bytes_(round_up(chunk_bytes)) {}

  // These two are for one thread at a time. The largest group that wastes little memory:
  [[nodiscard]] std::size_t best_fit() const {
    return unused_.size() >= chunk_bytes_ / 4 ? unused_.size() : chunk_bytes_;
  }
  // `size` is in whole blocks.
  [[nodiscard]] Room take(std::size_t size);

  // Frees the spare chunks beyond `allowed` bytes, and gives the size of the rest.
  std::uint64_t trim(std::uint64_t allowed);

 private:
  // Outlives the store if a reader still has a chunk.
  struct Spares {
    Mutex mutex;
    std::vector<std::unique_ptr<Blocks>> chunks STRAKE_GUARDED_BY(mutex);
  };

  [[nodiscard]] std::shared_ptr<Blocks> borrow();

  const std::size_t chunk_bytes_;
  const std::shared_ptr<Spares> spares_ = std::make_shared<Spares>();
  std::shared_ptr<Blocks> chunk_;
  std::span<std::byte> unused_;  // Of `chunk_`.
};

}  // namespace strake::storage
