#pragma once
#include <algorithm>

#include "base/time.hpp"
#include "model/limits.hpp"

namespace strake::client {

// Limits the bytes that one request asks for, to what the link has lately carried in half a second.
// Callbacks, and the replies that keep the session alive, have to queue behind them.
class Pace {
 public:
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  // A prefetch is to take one round trip, so it is held back only by signs of a slow link.
  [[nodiscard]] std::size_t prefetch_bytes() const {
    return strained_ || sluggish_ ? bytes_ : most;
  }

  [[nodiscard]] Duration round_trip() const { return round_trip_; }

  void note_handshake(Duration took) { round_trip_ = took; }

  // Of one round: the bytes that it allowed for, and those that came meanwhile.
  void note(std::size_t asked, std::size_t carried, Duration took) {
    round_trip_ = std::min(round_trip_, took);
    const Duration sending = took - round_trip_;
    if (carried >= limits::page / 2) sluggish_ = sending > carried * sluggish_per_byte;
    // A small, quick transfer does not show how much more would fit.
    if (asked < bytes_ / 2 && took < target) return;
    strained_ = sending >= target / 8;
    const std::size_t fitting = asked * target.count() / std::max(took, target / 8).count();
    bytes_ = std::clamp(fitting, least, most);
  }

 private:
  static constexpr Duration target = std::chrono::milliseconds(500);
  static constexpr Duration sluggish_per_byte = std::chrono::microseconds(1);
  static constexpr std::size_t least = 256 * limits::kib;
  static constexpr std::size_t most = 32 * limits::mib;  // Within what the server will queue.

  std::size_t bytes_ = 2 * least;
  Duration round_trip_{};  // The shortest of this session.
  bool sluggish_ = false;  // The last pages came slowly, however few.
  bool strained_ = false;  // The last large round took long enough to measure the link.
};

}  // namespace strake::client
