#pragma once
#include <functional>

#include "base/latch.hpp"
#include "base/mutex.hpp"
#include "base/time.hpp"
#include "runtime/threads/workers.hpp"

namespace strake::server {

// Calls a function on a worker, by the soonest time that anyone has asked for. Thread-safe.
class Timer final : public Task {
 public:
  // Nothing is due until set() is called.
  [[nodiscard]] static std::shared_ptr<Timer> start(Workers& workers, std::function<void()> ring);
  explicit Timer(std::function<void()> ring);

  void set(Time due);
  // No call is running once this returns, and none follows.
  void stop();

 private:
  void run(Reasons reasons) override;

  const Descriptor clock_;
  Latch setting_;  // Keeps `clock_` and `due_` alike.
  std::atomic<Time> due_ = never;
  Mutex ringing_;
  std::function<void()> ring_ STRAKE_GUARDED_BY(ringing_);
};

}  // namespace strake::server
