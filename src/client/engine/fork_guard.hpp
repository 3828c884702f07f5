#pragma once
#include <functional>
#include <mutex>

namespace strake::client {

// While it lives, no fork happens with `mutex` held by another thread. In the child, `disown` runs
// with the mutex held, before fork() returns.
class ForkGuard {
 public:
  ForkGuard(std::mutex& mutex, std::function<void()> disown);
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard();

 private:
  class All;

  std::mutex& mutex_;
  std::function<void()> disown_;
};

}  // namespace strake::client
