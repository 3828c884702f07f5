#pragma once
#include <algorithm>

#include "base/time.hpp"
#include "model/limits.hpp"

namespace strake::client {

// How much to ask of a connection at once. Callbacks and the replies that keep the session alive
// queue behind it, so it is what the link has lately carried in half a second.
class Pace {
 public:
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  void note(std::size_t carried, Duration took) {
    // A small, quick transfer says nothing of the link.
    if (carried < bytes_ / 2 && took < target) return;
    const std::size_t fitting = carried * target.count() / std::max(took, target / 8).count();
    bytes_ = std::clamp(fitting, least, most);
  }

 private:
  static constexpr Duration target = std::chrono::milliseconds(500);
  static constexpr std::size_t least = 256 * limits::kib;
  static constexpr std::size_t most = 32 * limits::mib;  // Within what the server will queue.

  std::size_t bytes_ = 2 * least;
};

}  // namespace strake::client
