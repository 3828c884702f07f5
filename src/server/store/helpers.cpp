#include "store/helpers.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/probe.hpp"

namespace strake {

void Helpers::enlist(std::vector<std::function<void()>> wakers) {
  const MutexLock lock(mutex_);
  wakers_ = std::move(wakers);
}

void Helpers::run(std::size_t changes, const Job& job) {
  const std::size_t slices = std::bit_floor(std::min(changes / changes_per_slice_, most_slices));
  if (slices < 2) return job({});
  MutexLock lock(mutex_);
  if (job_ != nullptr) {  // The helpers are at another caller's work.
    lock.unlock();
    return job({});
  }
  probe<"group cut into slices">();
  job_ = &job;
  unfinished_ = untaken_ = slices_ = slices;
  for (std::size_t i = 0; i < std::min(wakers_.size(), slices - 1); ++i) wakers_[i]();
  lock.unlock();
  help();

  // A helper's last slice usually ends sooner than this thread could sleep and wake.
  constexpr int most_polls = 20'000;
  for (int polls = 0; polls < most_polls && unfinished_ > 0;) ++polls;
  lock.lock();
  finished_.wait(lock, [&] { return unfinished_ == 0; });
  job_ = nullptr;
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

void Helpers::help() {
  MutexLock lock(mutex_);
  while (untaken_ > 0) {
    const Slice slice{--untaken_, slices_};
    const Job& job = *job_;
    lock.unlock();
    std::exception_ptr failure;
    try {
      job(slice);
    } catch (...) {
      failure = std::current_exception();
    }
    lock.lock();
    if (failure) failure_ = std::move(failure);
    if (--unfinished_ == 0) finished_.notify_one();
  }
}

}  // namespace strake
