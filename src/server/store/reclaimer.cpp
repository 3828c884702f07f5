#include "store/reclaimer.hpp"

#include <algorithm>
#include <utility>

namespace strake::storage {
namespace {

constexpr std::uint64_t collections_per_allowance = 16;

std::size_t thread_number() {
  static std::atomic<std::size_t> threads = 0;
  thread_local const std::size_t number = threads++;
  return number;
}

}  // namespace

Reclaimer::Guard::Guard(const Reclaimer& reclaimer) {
  Stripe& stripe = reclaimer.stripes_[thread_number() % reclaimer.stripes_.size()];
  for (;;) {
    const std::uint64_t phase = reclaimer.phase_;
    readers_ = &stripe.readers[phase % 2];
    ++*readers_;
    if (reclaimer.phase_ == phase) return;
    --*readers_;  // A collection may have missed this reader.
  }
}

void Reclaimer::retire(Retired item, std::uint64_t bytes) {
  const MutexLock lock(mutex_);
  current_.items.push_back(std::move(item));
  current_.bytes += bytes;
  bytes_since_collection_ += bytes;
  if (bytes_since_collection_ > allowed_bytes_ / collections_per_allowance) due_ = true;
  recount();
}

bool Reclaimer::has_readers(std::uint64_t phase) const {
  return std::ranges::any_of(stripes_,
                             [&](const Stripe& stripe) { return stripe.readers[phase % 2] != 0; });
}

void Reclaimer::collect() {
  std::array<Batch, 2> freed;  // After the mutex is released.
  const MutexLock lock(mutex_);
  if (std::exchange(bytes_since_collection_, 0) > 0) due_ = false;
  for (Batch& batch : freed) {
    if ((current_.items.empty() && previous_.items.empty()) || has_readers(phase_ - 1)) break;
    batch = std::exchange(previous_, std::exchange(current_, {}));
    ++phase_;
  }
  recount();
}

void Reclaimer::recount() {
  const std::uint64_t waiting = current_.bytes + previous_.bytes;
  const std::uint64_t overdue = waiting - std::min(waiting, allowed_bytes_);
  if (overdue != overdue_bytes_) overdue_bytes_ = overdue;
}

}  // namespace strake::storage
