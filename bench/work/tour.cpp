#include "bench/work/tour.hpp"

#include <thread>

namespace strake::bench {

void Guide::pace() {
  if (tour_.objects_read != nullptr) tour_.objects_read->add(unreported_);
  if (tour_.rate > 0) {
    due_ += from_seconds(unreported_ / tour_.rate);
    std::this_thread::sleep_until(std::min(due_, tour_.until));
  }
  unreported_ = 0;
}

}  // namespace strake::bench
