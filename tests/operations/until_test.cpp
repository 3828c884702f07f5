// Restores to a time of day.
#include <regex>

#include <fmt/chrono.h>

#include "operations/archive_fixture.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;
using Until = FaultyArchive;

std::string time_of_day(std::chrono::seconds ahead = 0s, const char* zone = "Z") {
  const auto time = std::chrono::system_clock::now().time_since_epoch() + ahead;
  return fmt::format("{:%FT%T}.{:09}{}", fmt::gmtime(time / 1s), (time % 1s).count(), zone);
}

std::string commits(CommitNumber first, CommitNumber last) {
  return fmt::format("from {} to {}", first, last);
}

TEST_F(Until, W16OnlyTheServerDatesABackup) {
  const std::string before = time_of_day();
  write("later");
  const Faults elsewhere;
  elsewhere.turn_on("clock", -600);
  fs::remove_all(backup);
  Command command = elsewhere.wrapper();
  command.insert(command.end(),
                 {strake_command({}).front(), "backup", backup, "--url", server.url()});
  ASSERT_THAT(run(command), succeeds());
  write("later still");
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(restore_until(before), fails(misuse, "older backup"));
}

TEST_F(Until, W16ATimeThatTheClockPassedTwiceIsRefused) {
  const std::string earlier = time_of_day();
  const CommitNumber first = write("before");
  faults.turn_on("clock", 3600);
  write("from the future");
  faults.turn_off("clock");
  const CommitNumber good = write("good");
  const std::string then = time_of_day();
  write("bad");
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(restore_until(then), fails(misuse, commits(first, good)));
  EXPECT_THAT(restore_until(earlier), reaches(first - 1));
}

TEST_F(Until, W16ATimePastTheArchivesEndIsRefused) {
  const CommitNumber last = write("last");
  const std::string then = time_of_day();
  EXPECT_TRUE(eventually([&] { return restore_until(then).code == 0; })) << "with no later commit";
  server.stop();
  EXPECT_THAT(restore_until(then), reaches(last));
  EXPECT_THAT(restore_until(time_of_day()), fails(misuse, commits(last - 1, last)));
}

TEST_F(Until, W16ALocalTimeThatCameTwiceOrNeverIsRefused) {
  const auto summer_ends = std::chrono::sys_days(std::chrono::year(2100) / 10 / 31) + 1h;
  const auto write_at = [&](std::chrono::minutes offset) {
    faults.turn_off("clock");
    faults.turn_on("clock", (summer_ends + offset - std::chrono::system_clock::now()) / 1s);
    return write(std::to_string(offset.count()));
  };
  const CommitNumber in_summer = write_at(-55min);
  const CommitNumber in_winter = write_at(5min);
  write_at(24h);
  ASSERT_TRUE(caught_up());
  const Command zone{"env", "TZ=CET-1CEST,M3.5.0,M10.5.0/3"};
  EXPECT_THAT(restore({"--until", "2100-10-31 02:30"}, zone),
              fails(misuse, fmt::format("2100-10-31T00:30:00.000000000Z (commit {}) or "
                                        "2100-10-31T01:30:00.000000000Z (commit {})",
                                        in_summer, in_winter)));
  EXPECT_THAT(restore({"--until", "2100-03-28 02:30"}, zone), fails(misuse, "--until takes"));
  EXPECT_THAT(restore({"--until", "2100-10-31 03:30"}, zone), reaches(in_winter));
}

TEST_F(Until, C4APrintedTimeNamesTheStateThatItWasPrintedFor) {
  const auto time_in = [](const Ran& ran) {
    std::smatch found;
    std::regex_search(ran.out, found, std::regex(R"(\S+T\S+Z)"));
    return found.str();
  };
  const CommitNumber last = write("last");
  ASSERT_TRUE(caught_up());
  server.kill();
  EXPECT_THAT(restore_until(time_in(restore())), reaches(last));
  const std::string taken = time_in(run_strake({"verify", backup}));
  EXPECT_THAT(restore_until(taken), reaches(last - 1));
  fs::remove_all(target);
  EXPECT_THAT(run_strake({"restore", backup, target, "--until", taken}), reaches(last - 1));
}

TEST_F(Until, StopsAtATime) {
  write("good");
  const std::string then = time_of_day(2h, "+02:00");
  write("bad");
  EXPECT_THAT(restore_until("2001-01-01T00:00Z"), fails(misuse, "older backup"));
  replace_database({"restore", "--archive", archive, "--until", then, backup});
  EXPECT_EQ(text(db, parts[0]), "good");
}

}  // namespace
}  // namespace strake::test
