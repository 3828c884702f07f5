#pragma once
#include <algorithm>

#include "cluster/settings.hpp"

namespace strake::cluster {

// Keeps a flapping standby out of the in-sync set, since each removal pauses commits. One that is
// removed again soon after its return stays out for a while, and for twice as long each time. A
// restart clears its record.
class Probation {
 public:
  void on_admitted(Time now) { admitted_ = now; }
  void on_dropped(std::uint64_t incarnation, Time now) {
    const bool again = incarnation == incarnation_ && now < admitted_ + relapse;
    length_ = again ? std::clamp<Duration>(2 * length_, shortest, longest) : Duration{};
    incarnation_ = incarnation;
    ends_ = now + length_;
  }
  [[nodiscard]] bool keeps_out(std::uint64_t incarnation, Time now) const {
    return incarnation == incarnation_ && now < ends_;
  }

 private:
  static constexpr Duration relapse = 5s;
  static constexpr Duration shortest = 2s;
  static constexpr Duration longest = 32s;

  std::uint64_t incarnation_ = 0;
  Time admitted_ = Time::min();
  Duration length_{};
  Time ends_ = Time::min();
};

}  // namespace strake::cluster
