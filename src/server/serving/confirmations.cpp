#include "serving/confirmations.hpp"

namespace strake::serving {

template <class Change>
void Confirmations::settle(Change change) {
  std::vector<Action> released;
  bool asks = false;
  {
    const Latched latched(latch_);
    change();
    if (answer_ && answer_->log_end <= log_end_) use_answer();
    std::erase_if(waiters_, [&](Waiter& waiter) {
      if (!cover(waiter.arrived)) return false;
      released.push_back(std::move(waiter.then));
      return true;
    });
    asks = !waiters_.empty() && !std::exchange(asking_, true);
  }
  if (asks) ask_();
  for (const Action& then : released) then();
}

void Confirmations::use_answer() {
  const Confirmation answer = *std::exchange(answer_, std::nullopt);
  std::optional<Snapshot> named;
  for (; !unshown_.empty() && unshown_.front().commit() <= answer.commit; unshown_.pop_front()) {
    if (unshown_.front().commit() == answer.commit) named = std::move(unshown_.front());
  }
  if (answer.commit != shown_) {
    if (!named) return;  // The service began with a state that the primary has yet to show.
    shown_ = answer.commit;
    show_(*std::move(named));
  }
  covered_ = std::max(covered_.load(), answer.asked);
  asking_ = false;
}

void Confirmations::await(Time arrived, Action then) {
  settle([&]() STRAKE_REQUIRES(latch_) { waiters_.push_back({arrived, std::move(then)}); });
}

void Confirmations::on_followed(std::vector<Snapshot> states, std::uint64_t log_end) {
  settle([&]() STRAKE_REQUIRES(latch_) {
    for (Snapshot& state : states) {
      if (state.commit() > shown_) unshown_.push_back(std::move(state));
    }
    log_end_ = log_end;
  });
}

// If each answer replaced the last, a standby that is always a little behind would use none.
void Confirmations::on_answer(const Confirmation& answer) {
  settle([&]() STRAKE_REQUIRES(latch_) { answer_ = answer_.value_or(answer); });
}

}  // namespace strake::serving
