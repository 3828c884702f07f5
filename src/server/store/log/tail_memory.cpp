#include "store/log/tail_memory.hpp"

namespace strake::storage {

TailMemory::Room TailMemory::take(std::size_t size) {
  if (size > unused_.size()) {
    chunk_ = size > chunk_bytes_ ? std::make_shared<Blocks>() : borrow();
    unused_ = chunk_->get(std::max(size, chunk_bytes_));
  }
  const auto bytes = unused_.first(size);
  unused_ = unused_.subspan(size);
  return {bytes, Buffer(chunk_, bytes)};
}

std::shared_ptr<Blocks> TailMemory::borrow() {
  MutexLock lock(spares_->mutex);
  if (spares_->chunks.empty()) spares_->chunks.push_back(std::make_unique<Blocks>());
  Blocks* const chunk = spares_->chunks.back().release();
  spares_->chunks.pop_back();
  lock.unlock();
  return {chunk, [spares = spares_](Blocks* returned) {
            const MutexLock guard(spares->mutex);
            spares->chunks.emplace_back(returned);
          }};
}

std::uint64_t TailMemory::trim(std::uint64_t allowed) {
  const MutexLock lock(spares_->mutex);
  auto& chunks = spares_->chunks;
  chunks.resize(std::min<std::size_t>(chunks.size(), allowed / chunk_bytes_));
  return chunks.size() * chunk_bytes_;
}

}  // namespace strake::storage
