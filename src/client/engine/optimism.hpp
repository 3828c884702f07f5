#pragma once
#include <algorithm>

#include "engine/footprint.hpp"

namespace strake::client {

// Chooses between locking reads and optimistic ones. A distant client's lock keeps a nearby writer
// waiting for a round trip. So where others keep writing, an update first fetches with no lock, as
// if from its cache. If it then loses a conflict, the rerun locks. This learns whether first runs
// mostly win, and never affects results.
class Optimism {
 public:
  [[nodiscard]] bool suits(const Footprint& update) const {
    const protocol::Begin& begin = update.begin;
    // Only a function, which has a thread, is run again for its caller.
    return update.locking && update.thread != nullptr && begin.retries == 0 && balance_ >= 0 &&
           begin.round_trip >= far && begin.round_trip != Duration::max();
  }

  // One that locked earns a little, so that a client in debt tries again in the end.
  void on_end(const Footprint& update) {
    const int stake = update.failure ? -for_a_run : for_a_run;
    balance_ = std::min(balance_ + (update.optimistic ? stake : 1), most);
  }

 private:
  static constexpr Duration far = std::chrono::milliseconds(10);
  static constexpr int for_a_run = 32;
  static constexpr int most = 6 * for_a_run;

  int balance_ = most / 2;
};

}  // namespace strake::client
