#pragma once
#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/time.hpp"

namespace strake::server {

// Tells one thread that it has work. Raising it while that thread is busy makes no system call.
class Signal {
 public:
  void raise() { set(raised_); }
  void close() { set(closed_); }

  // Waits until it is raised, and lowers it. False once it is closed and not raised.
  [[nodiscard]] bool wait() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return raised_ || closed_; });
    return std::exchange(raised_, false);
  }

  // Likewise, but it waits no longer than until `due`, and is then true.
  [[nodiscard]] bool wait_until(Time due) {
    if (due == never) return wait();
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, due - LeaseClock::now(), [this] { return raised_ || closed_; });
    return std::exchange(raised_, false) || !closed_;
  }

 private:
  void set(bool& flag) {
    {
      const std::scoped_lock lock(mutex_);
      flag = true;
    }
    changed_.notify_one();
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  bool raised_ = false;
  bool closed_ = false;
};

}  // namespace strake::server
