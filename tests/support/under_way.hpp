#pragma once
#include <gtest/gtest.h>

#include "support/process.hpp"

namespace strake::test {

// Whether `task` gets so far that `holds()` comes true. It gives up once the task has ended.
template <class Result, class Condition>
[[nodiscard]] testing::AssertionResult under_way(const std::future<Result>& task, Condition holds,
                                                 std::chrono::milliseconds pause = {}) {
  const auto deadline = std::chrono::steady_clock::now() + hang_time;
  for (bool ended = false; !holds(); std::this_thread::yield()) {
    if (ended) return testing::AssertionFailure() << "the task ended before it got that far";
    if (std::chrono::steady_clock::now() > deadline) {
      return testing::AssertionFailure() << "the task hangs before it has got that far";
    }
    ended = task.wait_for(pause) == std::future_status::ready;
  }
  return testing::AssertionSuccess();
}

}  // namespace strake::test
