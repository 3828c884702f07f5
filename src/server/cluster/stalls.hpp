#pragma once
#include <algorithm>
#include <array>

#include "cluster/settings.hpp"

namespace strake::cluster {

// Notices that members keep falling silent and coming back, as they do on starved machines. Silence
// is then a poor sign of death, and to act on it costs more than to wait.
class Stalls {
 public:
  // A member that was last heard at `from` has been heard again.
  void on_silence(Time from, Time now) {
    if (from > now - shortest || from < now - longest || from < ends_.back()) return;
    std::ranges::rotate(ends_, ends_.begin() + 1);
    ends_.back() = now;
  }
  // How much longer than usual a silence must last to count.
  [[nodiscard]] Duration slack(Time now) const {
    return now < ends_.front() + remembered_for ? longest : Duration{};
  }

 private:
  static constexpr Duration shortest = 150ms;
  static constexpr Duration longest = 1s;
  static constexpr Duration remembered_for = 30s;

  std::array<Time, 3> ends_{Time::min(), Time::min(), Time::min()};  // Of the latest.
};

}  // namespace strake::cluster
