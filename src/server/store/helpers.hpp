#pragma once
#include <atomic>
#include <condition_variable>
#include <exception>
#include <functional>
#include <vector>

#include "base/mutex.hpp"
#include "model/address.hpp"

namespace strake {

// Fork and join, for work on the pages that a large group has changed. The work is cut into slices,
// each of which has whole extents. The caller works through them, and any helper threads that wake
// in time take some. So it needs no helper, and waits only for slices that have begun. Thread-safe.
class Helpers {
 public:
  struct Slice {
    std::size_t index = 0;
    std::size_t count = 1;

    [[nodiscard]] bool has(PageId page) const { return (extent_of(page) & (count - 1)) == index; }
  };
  using Job = std::function<void(Slice)>;
  static constexpr std::size_t most_slices = 4;

  // Waking a thread is worth while only for a slice of at least `changes_per_slice`.
  explicit Helpers(std::size_t changes_per_slice) : changes_per_slice_(changes_per_slice) {}

  // Each of these has one thread call help().
  void enlist(std::vector<std::function<void()>> wakers);

  // Calls `job` for each slice of work on so many changed pages. Rethrows what any call threw.
  void run(std::size_t changes, const Job& job);
  // Takes slices until none is left.
  void help();

 private:
  const std::size_t changes_per_slice_;
  Mutex mutex_;
  std::vector<std::function<void()>> wakers_ STRAKE_GUARDED_BY(mutex_);
  std::condition_variable finished_;
  const Job* job_ STRAKE_GUARDED_BY(mutex_) = nullptr;
  std::size_t slices_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::size_t untaken_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::exception_ptr failure_ STRAKE_GUARDED_BY(mutex_);
  std::atomic<std::size_t> unfinished_ = 0;  // It changes only under the mutex.
};

}  // namespace strake
