// bench/scripts/yardstick and full_size, at the smallest size.
#include <filesystem>

#include <gmock/gmock.h>

#include "bench_program.hpp"

namespace strake::bench {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

test::Ran run_script(const std::string& name, const test::Command& more) {
  const auto build = std::filesystem::path(STRAKE_BENCH).parent_path().parent_path();
  test::Command command = bench_command(
      "--objects 10000 --clients 5 --load 0.002 --seconds 1 --warmup 0 --memory 512MiB");
  command.front() = STRAKE_SCRIPTS "/" + name;
  command.insert(command.end(), {"--build", build.string()});
  command.insert(command.end(), more.begin(), more.end());
  return test::run(command);
}

test::Ran yardstick(const test::Command& more) { return run_script("yardstick", more); }

TEST(FullSize, TakesADatabaseThroughWorkABackupAndARestore) {
  const test::Ran ran =
      run_script("full_size", {"--cold", "40000", "--case", "yard --checks 0", "load", "yard",
                               "backup", "restore", "verify", "start"});
  EXPECT_EQ(ran.code, 0) << ran.out << ran.err;
  EXPECT_THAT(ran.out, ContainsRegex("\nload: .*\nyard: .* 0 wrong.*\nbackup: .*\nrestore: .*"
                                     "\nverify: .*\nstart: a commit after"));
}

TEST(Yardstick, PrintsARowForAProfileAndOneForItsFloor) {
  const test::Ran ran = yardstick({"--floor", "tangle"});
  EXPECT_EQ(ran.code, 0) << ran.out << ran.err;
  EXPECT_THAT(ran.out, ContainsRegex("\ntangle +(yes|no)( +~?[-0-9.]+){12}\n floor +(yes|no) "));
}

TEST(Yardstick, KeepsEachResultAsJson) {
  const nlohmann::json result = sound_result(yardstick({"--json", "keys"}));
  EXPECT_EQ(result["profile"], "keys");
  EXPECT_TRUE(result["carried"].is_string());
  EXPECT_TRUE(result["completed_share"].is_number());
}

TEST(Yardstick, GivesUpOnARunThatTakesTooLong) {
  const test::Ran ran = yardstick({"--patience", "1", "hot one-object --clients 2 --seconds 3000"});
  EXPECT_EQ(ran.code, 1);
  EXPECT_THAT(ran.err, HasSubstr("did not end in 1 s"));
}

TEST(Yardstick, RunsAndAuditsHotCases) {
  for (const std::string name : {"tenth-far", "roll-up"}) {
    const test::Ran ran =
        yardstick({"--json", "hot " + name + " --clients 10 --load 0.05 --seconds 1 --warmup 0"});
    ASSERT_EQ(ran.code, 0) << ran.out << ran.err;
    const auto result = nlohmann::json::parse(ran.out);
    EXPECT_GT(result["audited"], 200);
    EXPECT_GT(result["near"]["offered_per_s"], 0);
    EXPECT_EQ(result.contains("far"), name == "tenth-far");
  }
}

}  // namespace
}  // namespace strake::bench
