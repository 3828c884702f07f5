// bench/scripts/clocks, which puts histories from several machines on one clock.
#include <gmock/gmock.h>

#include "support/process.hpp"

namespace strake::bench {
namespace {

using testing::HasSubstr;

class Clocks : public testing::Test {
 public:
  void add_machine(const std::string& samples, const std::string& events) {
    const auto machine = folder_.path() / std::to_string(command_.size());
    std::filesystem::create_directory(machine);
    test::write_file(machine / "clock.txt", samples);
    test::write_file(machine / "history-work.txt", "strake-history 1\n" + events);
    command_.push_back(machine);
  }

  [[nodiscard]] test::Ran align() const { return test::run(command_); }
  [[nodiscard]] std::string merged() const { return test::read_file(folder_.path() / "merged"); }

 private:
  test::TempFolder folder_;
  test::Command command_{STRAKE_SCRIPTS "/clocks", "align", folder_.path() / "merged"};
};

TEST_F(Clocks, MovesOnlyTimesAndAllowsForTheTwoLeastCertainMachines) {
  // Each event is in the middle of a round trip, of 2, 4 and 6 ms.
  add_machine("0 9000000 2000000\n", "answer 1 1000000 id committed 7\nanswer 1 10");
  add_machine("50000000 9000000 54000000\n", "silence 2 5 52000000 9223372036854775807\n");
  add_machine("0 3000000 6000000\n", "tenure 3 6 ff 3000000 3000000\ncomplaint 1 2 3\n");
  EXPECT_EQ(align().out, "5001\n");
  EXPECT_EQ(merged(),
            "strake-history 1\n"
            "answer 1 9000000 id committed 7\n"
            "silence 2 5 9000000 9223372036854775807\n"
            "tenure 3 6 ff 3000000 3000000\n"
            "complaint 1 2 3\n");
}

TEST_F(Clocks, AllowsForDriftWhileAMachineHearsNothingInTime) {
  add_machine("0 0 0\n9000000000 10000000000 19000000000\n", "answer 1 10000000000 id aborted -\n");
  const test::Ran ran = align();
  EXPECT_EQ(ran.out, "2000\n");
  EXPECT_THAT(merged(), HasSubstr("answer 1 10000000000 "));
}

TEST_F(Clocks, RefusesAClockThatJumped) {
  add_machine("0 5 10\n1000 900000 1010\n", "answer 1 500 id aborted -\n");
  const test::Ran ran = align();
  EXPECT_EQ(ran.code, 1);
  EXPECT_THAT(ran.err, HasSubstr("contradicts itself"));
}

}  // namespace
}  // namespace strake::bench
