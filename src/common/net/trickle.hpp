#pragma once
#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace strake::net {

// Notices that a slow link is delivering a frame bit by bit, which nobody could tell from whole
// frames. Both ends use it. It has no I/O or clock of its own.
class Trickle {
 public:
  // Call it when the socket has no more. Says whether more has come of a frame that was already
  // arriving a while ago, and at most once in that while.
  [[nodiscard]] bool note(std::uint64_t bytes_read, bool in_mid_frame, Time now) {
    if (std::exchange(bytes_read_, bytes_read) == bytes_read) return false;
    const bool slow = since_ && now - *since_ >= noticeable;
    if (!in_mid_frame) {
      since_.reset();
    } else if (slow || !since_) {
      since_ = now;
    }
    return slow;
  }

 private:
  static constexpr Duration noticeable = std::chrono::milliseconds(100);

  std::uint64_t bytes_read_ = 0;
  std::optional<Time> since_;
};

}  // namespace strake::net
