#pragma once
#include <deque>

#include "core/sessions/sessions.hpp"
#include "store/store.hpp"

namespace strake::core {

// Tells clients how their transactions ended. A verdict may confirm any visible commit, so it waits
// while a required archive lacks one.
class Verdicts {
 public:
  Verdicts(Store& store, Sessions& sessions) : store_(store), sessions_(sessions) {}

  // Once the transaction is visible, or can never commit.
  void tell(Requester requester, const TransactionId& id);
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const { return held_.empty() ? never : next_look_; }

 private:
  struct Question {
    Requester requester;
    TransactionId id;
    CommitNumber newest = 0;  // When it was asked.
  };

  void answer(const Question& question);

  Store& store_;
  Sessions& sessions_;
  std::deque<Question> held_;
  Time next_look_;
};

}  // namespace strake::core
