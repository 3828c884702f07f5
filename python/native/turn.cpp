#include "native/turn.hpp"

#include <algorithm>

#include <strake/errors.hpp>

namespace strake::python {
namespace {

thread_local unsigned queues_joined = 0;  // By this thread, and not yet left.

bool is_shutting_down() {
#if PY_VERSION_HEX >= 0x030D0000
  return Py_IsFinalizing() != 0;
#else
  return _Py_IsFinalizing() != 0;
#endif
}

}  // namespace

bool Turn::is_stuck() {
  const std::scoped_lock lock(mutex_);
  return !queue_.empty() && (std::ranges::count(queue_, &haste()) > 0 || is_shutting_down() ||
                             (leads_ && queues_joined > 0));
}

void Turn::lead() {
  const std::scoped_lock lock(mutex_);
  leads_ = true;
}

// Says whether this thread has the turn.
bool Turn::join_queue() {
  const std::scoped_lock lock(mutex_);
  queue_.push_back(&haste());
  ++queues_joined;
  return queue_.size() == 1;
}

// Likewise.
bool Turn::wait_briefly() {
  Call& call = Call::current();
  call.leave();
  call.mind_signals();
  std::unique_lock lock(mutex_);
  return passed_.wait_for(lock, std::chrono::milliseconds(20),
                          [this] { return queue_.front() == &haste(); });
}

void Turn::lock() {
  if (is_stuck()) {
    throw Misuse("a signal handler or finalizer used something that was still in use");
  }
  if (join_queue()) return;
  Call scope;
  while (!wait_briefly() && !scope.interrupted()) {
  }
  if (scope.interrupted()) unlock();
  scope.finish(nullptr);
}

void Turn::seize() {
  for (bool taken = join_queue(); !taken; taken = wait_briefly()) {
    if (!Call::current().is_giving_up()) continue;
    const std::scoped_lock lock(mutex_);
    *queue_.front() = true;
  }
}

void Turn::unlock() {
  const std::scoped_lock lock(mutex_);
  queues_joined -= std::erase(queue_, &haste());
  haste().store(false, std::memory_order_relaxed);
  if (!queue_.empty()) passed_.notify_all();
}

}  // namespace strake::python
