#include "engine/connection/waiters.hpp"

namespace strake::client {

void Waiters::wait(Link& link, std::unique_lock<std::mutex>& lock, Time deadline,
                   const Condition& condition) {
  if (spare_.empty()) spare_.emplace_back();
  const auto waiter = spare_.begin();
  waiter->condition = &condition;
  waiting_.splice(waiting_.end(), spare_, waiter);
  const auto leave = [&] { spare_.splice(spare_.begin(), waiting_, waiter); };
  try {
    link.wait(lock, deadline, waiter->wakeup);
  } catch (...) {
    if (!lock) lock.lock();
    leave();
    throw;
  }
  leave();
}

Waiters::Wakeups Waiters::take_ready(Link& link) {
  Wakeups ready;
  for (auto& [wakeup, condition] : waiting_) {
    if (condition == nullptr || !(*condition)()) continue;
    condition = nullptr;
    ready.size() < Wakeups::capacity() ? ready.push_back(&wakeup) : link.wake(wakeup);
  }
  return ready;
}

void Waiters::wake_all(Link& link) {
  for (Waiter& waiter : waiting_) link.wake(waiter.wakeup);
}

}  // namespace strake::client
