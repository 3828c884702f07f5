#pragma once
#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace strake::client {

// Says when a session's server has been silent for so long that another member may have taken over.
// A request may rightly wait for a lock, so a Ping goes first. Being wrong costs a handshake with
// each other member, and never the session.
class FailureDetector {
 public:
  // `random` spreads out the clients that one failure silences.
  explicit FailureDetector(std::uint64_t random)
      : patience_(least_patience + Duration(random % spread.count())) {}

  // Says whether no other request awaits its answer.
  bool on_asked(Time now) {
    if (silent_since_ != never) return false;
    silent_since_ = now;
    timing_ = true;
    return true;
  }

  // `waiting` says that some request is still unanswered.
  void on_heard(bool waiting, Time now) {
    if (timing_ && !waiting) round_trip_ = std::min(round_trip_, now - silent_since_);
    silent_since_ = waiting ? now : never;
    timing_ = pinged_ = false;
  }

  // Every client of a crowded server waits, and their Pings would take much of its time. The ones
  // that renew a session are enough then.
  void on_crowded(Time now) { crowded_until_ = now + crowd_remembered; }

  // True once for each silence.
  [[nodiscard]] bool take_ping(Time now) {
    return now >= next_tick() && !std::exchange(pinged_, true);
  }
  [[nodiscard]] bool aroused(Time now) const {
    return silent_since_ != never &&
           now - silent_since_ >= patience_ + 2 * round_trip_ + allowance();
  }
  // Whether it has been silent for longer than a standby that is alive keeps its readers waiting.
  [[nodiscard]] bool despairs(Time now) const { return aroused(now - standbys_patience); }
  // Before this, none of those is true.
  [[nodiscard]] Time next_tick() const {
    return silent_since_ == never ? never : silent_since_ + ping_after + round_trip_ + allowance();
  }

 private:
  [[nodiscard]] Duration allowance() const {
    return silent_since_ < crowded_until_ ? crowd_allowance : Duration();
  }

  static constexpr Duration ping_after = std::chrono::milliseconds(150);
  // Longer than a primary stalls for a dead standby, and over well before a successor may serve.
  static constexpr Duration least_patience = std::chrono::milliseconds(350);
  static constexpr Duration spread = std::chrono::milliseconds(200);
  static constexpr Duration standbys_patience = std::chrono::seconds(2);
  static constexpr Duration crowd_allowance = std::chrono::seconds(1);
  static constexpr Duration crowd_remembered = std::chrono::seconds(3);

  Duration patience_;
  // The shortest so far. It has a limit, since the only answers may have waited for a lock.
  Duration round_trip_ = std::chrono::milliseconds(200);
  Time silent_since_ = never;  // While some request is unanswered.
  bool timing_ = false;        // That is when the oldest was sent.
  bool pinged_ = false;
  Time crowded_until_ = Time::min();
};

}  // namespace strake::client
