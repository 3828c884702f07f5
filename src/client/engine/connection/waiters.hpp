#pragma once
#include <functional>
#include <list>

#include <boost/container/static_vector.hpp>

#include "engine/connection/link.hpp"

namespace strake::client {

// The threads that wait on one client, each with what it waits for, so that a message wakes only
// those that it concerns. The client's mutex guards it.
class Waiters {
 public:
  // Whether a wait is over. Any thread that holds the client's mutex may call it.
  using Condition = std::function<bool()>;
  using Wakeups = boost::container::static_vector<Link::Wakeup*, 16>;

  // Unlocks until the condition may hold, or `deadline`, or for less. It has the lock again, even
  // if it throws.
  void wait(Link& link, std::unique_lock<std::mutex>& lock, Time deadline,
            const Condition& condition);
  // Finds the threads whose conditions hold. The caller is to wake those that this gives once it
  // has unlocked, so that they do not wake only to wait for the mutex. It wakes any others itself.
  [[nodiscard]] Wakeups take_ready(Link& link);
  void wake_all(Link& link);

 private:
  struct Waiter {
    Link::Wakeup wakeup;
    const Condition* condition = nullptr;  // Null once it has been found to hold.
  };

  std::list<Waiter> waiting_;
  std::list<Waiter> spare_;  // None is freed, since a wake-up may come after its wait has ended.
};

}  // namespace strake::client
