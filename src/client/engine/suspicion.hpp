#pragma once
#include <algorithm>

#include "base/time.hpp"

namespace strake::client {

// Says when a session's server has been silent for so long that another may have taken over. A
// request may rightly wait for a lock, so a Ping goes first. Being wrong costs a handshake with
// each other member, and never the session.
class Suspicion {
 public:
  // `random` spreads out the clients that one failure silences.
  explicit Suspicion(std::uint64_t random)
      : patience_(least_patience + Duration(random % spread.count())) {}

  // Says whether it is the only request that awaits its answer.
  bool on_asked(Time now) {
    if (unanswered_++ > 0) return false;
    silent_since_ = now;
    timing_ = true;
    return true;
  }

  void on_heard(bool answer, Time now) {
    if (answer && timing_) {
      const Duration took = now - silent_since_;
      round_trip_ = round_trip_ == Duration{} ? took : std::min(round_trip_, took);
    }
    if (answer && unanswered_ > 0) --unanswered_;
    silent_since_ = now;
    timing_ = pinged_ = false;
  }

  // True once for each silence.
  [[nodiscard]] bool take_ping(Time now) {
    return now >= next_tick() && !std::exchange(pinged_, true);
  }
  [[nodiscard]] bool aroused(Time now) const {
    return unanswered_ > 0 && now - silent_since_ >= patience_ + 2 * allowance();
  }
  // Before this, neither of those is true.
  [[nodiscard]] Time next_tick() const {
    return unanswered_ > 0 ? silent_since_ + ping_after + allowance() : never;
  }

 private:
  static constexpr Duration ping_after = std::chrono::milliseconds(150);
  // Longer than a primary stalls for a dead standby, and over well before a successor may serve.
  static constexpr Duration least_patience = std::chrono::milliseconds(350);
  static constexpr Duration spread = std::chrono::milliseconds(200);
  // The only answers so far may have waited for a lock.
  static constexpr Duration longest_allowance = std::chrono::milliseconds(300);

  [[nodiscard]] Duration allowance() const { return std::min(round_trip_, longest_allowance); }

  Duration patience_;
  Duration round_trip_{};  // The shortest so far.
  std::size_t unanswered_ = 0;
  Time silent_since_;    // While some request is unanswered.
  bool timing_ = false;  // That is when the oldest was sent.
  bool pinged_ = false;
};

}  // namespace strake::client
