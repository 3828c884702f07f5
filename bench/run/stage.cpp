#include "bench/run/stage.hpp"

#include <thread>

namespace strake::bench {

Clock::time_point Stage::wait_to_begin() {
  start_->ready.add();
  while (start_->origin.get() == 0) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return Clock::time_point(Duration(start_->origin.get()));
}

}  // namespace strake::bench
