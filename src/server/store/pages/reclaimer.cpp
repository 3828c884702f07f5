#include "store/pages/reclaimer.hpp"

#include <utility>

namespace strake::storage {

void Reclaimer::retire(std::unique_ptr<Object> object) {
  const Latched held(latch_);
  newest_.objects.push_back(std::move(object));
}

void Reclaimer::collect() {
  std::vector<Batch> unseen;  // Freed once the latch is.
  const Latched held(latch_);
  if (!newest_.objects.empty()) waiting_.push_back(std::exchange(newest_, {}));
  if (waiting_.empty()) return;

  std::bitset<counts> at_zero;
  for (std::size_t i = 0; i < counts; ++i) at_zero[i] = counts_[i].readers == 0;
  for (Batch& batch : waiting_) batch.seen_at_zero |= at_zero;
  for (; !waiting_.empty() && waiting_.front().seen_at_zero.all(); waiting_.pop_front()) {
    unseen.push_back(std::move(waiting_.front()));
  }
}

}  // namespace strake::storage
