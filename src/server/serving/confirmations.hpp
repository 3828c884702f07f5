#pragma once
#include <atomic>
#include <deque>
#include <functional>

#include "base/latch.hpp"
#include "store/replica/followed_log.hpp"

namespace strake::serving {

// Holds a standby's readers back until the primary has confirmed what they may see. So they get the
// answers that the primary could have given, and the primary never waits for them. Thread-safe.
//
// 1. What has arrived is *covered* once the primary has answered a question that was asked no
//    sooner, and the service has heard of the log up to that answer.
// 2. The state that is shown is then the one that the answer names, though the store may be ahead.
class Confirmations {
 public:
  using Action = std::function<void()>;

  // `shown` is the commit of the state that the service began with. `ask` has the primary asked.
  // Answers also come unasked, often enough to make up for one that is lost or of no use.
  Confirmations(CommitNumber shown, Action ask, std::function<void(Snapshot)> show)
      : ask_(std::move(ask)), show_(std::move(show)), shown_(shown) {}

  [[nodiscard]] bool cover(Time arrived) const { return arrived <= covered_.load(); }
  // Calls `then` once they do, on any thread. It must not wait.
  void await(Time arrived, Action then);

  // Neither of these waits.
  void on_followed(std::vector<Snapshot> states, std::uint64_t log_end);
  void on_answer(const Confirmation& answer);

 private:
  struct Waiter {
    Time arrived;
    Action then;
  };

  void use_answer() STRAKE_REQUIRES(latch_);
  // Makes a change, and then releases those who are covered and asks for the rest.
  template <class Change>
  void settle(Change change);

  const Action ask_;
  const std::function<void(Snapshot)> show_;
  std::atomic<Time> covered_ = Time::min();

  Latch latch_;
  CommitNumber shown_ STRAKE_GUARDED_BY(latch_);
  std::deque<Snapshot> unshown_ STRAKE_GUARDED_BY(latch_);  // Oldest first.
  std::uint64_t log_end_ STRAKE_GUARDED_BY(latch_) = 0;
  std::optional<Confirmation> answer_ STRAKE_GUARDED_BY(latch_);  // It awaits the log.
  bool asking_ STRAKE_GUARDED_BY(latch_) = false;
  std::vector<Waiter> waiters_ STRAKE_GUARDED_BY(latch_);
};

}  // namespace strake::serving
