#pragma once
#include <algorithm>
#include <chrono>
#include <utility>

#include "protocol/requests.hpp"

namespace strake::coherence {

// Bounds a client's round trip by how soon it shows that it has seen the server's messages. Any
// message can only lower the bound, since the client may have been idle. An answer sets it.
class RoundTrip {
 public:
  RoundTrip() = default;
  explicit RoundTrip(Time welcomed) : since_(welcomed) {}

  [[nodiscard]] Duration bound() const { return bound_; }
  // When the last answered question was asked.
  [[nodiscard]] Time answered() const { return answered_; }

  // Says whether to ask for an answer to message `next`, which is so unless one is awaited.
  [[nodiscard]] bool ask(protocol::MessageNumber next, Time now) {
    if (std::exchange(asked_, true)) return false;
    since_ = now;
    awaited_ = next;
    return true;
  }

  // Says whether the message is an answer.
  bool on_message(protocol::MessageNumber seen, protocol::MessageNumber next, Time now) {
    if (seen < awaited_) return false;
    bound_ = asked_ ? now - since_ : std::min(bound_, now - since_);
    if (asked_) answered_ = since_;
    since_ = now;
    awaited_ = next;
    return std::exchange(asked_, false);
  }

 private:
  Duration bound_ = std::chrono::hours(1);
  Time answered_ = Time::min();
  Time since_;  // Message `awaited_` was not sent before this.
  protocol::MessageNumber awaited_ = 0;
  bool asked_ = false;
};

}  // namespace strake::coherence
