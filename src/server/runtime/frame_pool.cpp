#include "runtime/frame_pool.hpp"

namespace strake::server {

bool FramePool::Use::keep(std::size_t bytes) {
  const std::size_t wanted = bytes > own_bytes ? bytes - own_bytes : 0;
  if (std::exchange(drawn_, wanted) == wanted) return true;

  const std::scoped_lock lock(pool_.mutex_);
  pool_.shares_.set(id_, peer_, wanted);
  pool_.uses_[id_] = this;
  std::optional<core::Shares::Holder> loser;
  while ((loser = pool_.shares_.must_give_way(id_)) && loser != id_) {
    pool_.uses_.at(*loser)->oust_();
    pool_.forget(*loser);
  }
  if (loser || wanted == 0) pool_.forget(id_);
  pool_.used_ = pool_.shares_.used();
  return !loser;
}

void FramePool::forget(core::Shares::Holder id) {
  shares_.remove(id);
  uses_.erase(id);
}

}  // namespace strake::server
