#include "cli/progress_bar.hpp"

#include <sstream>

#include <gmock/gmock.h>

namespace strake::test {
namespace {

using namespace std::chrono_literals;
using strake::cli::ProgressBar;

TEST(Progress, ALogGetsALineEachMinuteWithTheTimeLeftInThisStage) {
  std::ostringstream log;
  {
    ProgressBar bar("Restoring", log, /*on_terminal=*/false);
    const auto began = ProgressBar::Clock::now();
    bar.draw(0, 100, began);
    bar.draw(1, 100, began + 1s);
    bar.draw(1, 100, began + 60s);
    bar.draw(2, 100, began + 119s);
    bar.draw(50, 100, began + 120s);
    bar.draw(0, 8, began + 130s);
    bar.draw(2, 8, began + 180s);
  }
  EXPECT_EQ(log.str(),
            "Restoring [                              ]   1%  1:39:00 left\n"
            "Restoring [###############               ]  50%  0:02:00 left\n"
            "Restoring [#######                       ]  25%  0:02:30 left\n");
}

TEST(Progress, ATerminalGetsOneLineWhichIsErasedAtTheEnd) {
  std::ostringstream screen;
  {
    ProgressBar bar("Verifying", screen, /*on_terminal=*/true);
    const auto began = ProgressBar::Clock::now();
    bar.draw(9, 8, began + 1s);
    bar.draw(9, 8, began + 1100ms);
  }
  EXPECT_EQ(screen.str(),
            "\r\x1b[KVerifying [##############################] 100%  0:00:00 left\r\x1b[K");
}

}  // namespace
}  // namespace strake::test
