#pragma once
#include <memory>
#include <optional>

#include "bench/run/stage.hpp"

namespace strake::bench {

// The barrier at which the parts of a run start together. Part 0 listens, and the others connect.
// It has no thread, so it advances only in wait(). Make it after any fork, since a child would
// hold its sockets open.
class Meeting {
 public:
  // Throws std::runtime_error if this is part 0 and it cannot listen at `placement.meet`.
  [[nodiscard]] static std::unique_ptr<Meeting> join(const Workload& workload,
                                                     const Placement& placement);
  // Leaving before the start calls the run off for every part.
  virtual ~Meeting() = default;

  // Waits for up to `time`, and returns when to begin once every part has said that it is `ready`.
  // Throws std::runtime_error, naming the part at fault, if one leaves, comes twice, has other
  // settings or is not ready within `placement.meet_seconds`. Either outcome is final.
  [[nodiscard]] virtual std::optional<Clock::time_point> wait(bool ready, Duration time) = 0;
};

}  // namespace strake::bench
