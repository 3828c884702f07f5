#pragma once
#include <algorithm>
#include <utility>

#include "base/time.hpp"
#include "model/limits.hpp"

namespace strake::client {

// How far ahead of the program the server is asked about the pages on disk. It starts small, so a
// tool that reads a few objects pays little for a large cache, and grows with each wait.
class Foresight {
 public:
  // The largest survey costs about the bytes that one round trip is worth.
  [[nodiscard]] std::size_t take_survey_size() { return grow(survey_, limits::upkeep_per_fetch); }
  [[nodiscard]] std::size_t take_refresh_size() { return grow(refresh_, limits::pages_per_fetch); }

  // A view that began at `now` needs a message before it can read a stored page. Says whether the
  // program is spending its time on little else, in one short view after another. Only then are
  // pages retained before their use, since each costs its next writer a callback.
  [[nodiscard]] bool note_anchoring(Time now, Duration round_trip) {
    const bool sweeping = streak_ == long_streak;
    const Duration gap = sweeping ? end_of_sweep : 2 * round_trip;
    streak_ = std::exchange(last_anchoring_, now) < now - gap ? 0 : streak_ + (sweeping ? 0 : 1);
    return streak_ == long_streak;
  }

 private:
  static constexpr unsigned long_streak = 8;
  static constexpr Duration end_of_sweep = std::chrono::seconds(1);

  static std::size_t grow(std::size_t& size, std::size_t most) {
    return std::exchange(size, std::min(2 * size, most));
  }

  std::size_t survey_ = 128;
  std::size_t refresh_ = 8;
  unsigned streak_ = 0;
  Time last_anchoring_ = Time::min();
};

}  // namespace strake::client
