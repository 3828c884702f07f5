// An administrator can see where the time goes.
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ContainsRegex;
using Timing = Operations;

TEST_F(Timing, ShowsHowBusyTheThreadsAre) {
  const auto workers = status().at("threads").at("net");
  EXPECT_GE(workers.at("count"), 1);
  EXPECT_GT(workers.at("running_seconds"), 0);
  EXPECT_THAT(ask({"top", "--count", "2", "--interval", "0.1"}),
              prints(AllOf(ContainsRegex("threads +[0-9]+ [a-z]+: [0-9]+% busy"),
                           ContainsRegex("wait for a worker +half"))));
  EXPECT_THAT(get("/metrics"), AllOf(HasSubstr("strake_thread_running_seconds_total{kind=\"log\"}"),
                                     ContainsRegex("strake_worker_wait_seconds_count [1-9]"),
                                     HasSubstr("strake_admission_waiting{reason=\"store\"} 0")));
}

TEST_F(Timing, ShowsEachSessionsTrafficAndRoundTrip) {
  Database reader = connect({.label = "reader"});
  std::ignore = contents_of(reader);
  const auto sessions = status().at("sessions");
  const auto shown = std::ranges::find_if(
      sessions, [](const auto& session) { return session.at("label") == "reader"; });
  ASSERT_NE(shown, sessions.end());
  EXPECT_GT(shown->at("bytes_out"), 2'000'000);
  EXPECT_GT(shown->at("bytes_in"), 0);
  EXPECT_LT(shown->at("bytes_in"), 500'000);
  EXPECT_GT(shown->at("round_trip_ms"), 0);
  EXPECT_THAT(ask({"top", "--count", "2", "--interval", "0.1"}),
              prints(ContainsRegex("round trip ms +in +out\n.*B/s")));
}

std::uint64_t count_of(const nlohmann::json& status, const char* stage) {
  std::uint64_t count = 0;
  for (const std::uint64_t more : status.at("latencies").at(stage).at("buckets")) count += more;
  return count;
}

TEST_F(Timing, CountsEachStageOfACommitAndAFetch) {
  const auto before = status();
  Database writer = connect();
  writer.update([&](Transaction& tx) { tx.write(parts[0], tx.read(parts[1499])); });
  const auto after = status();
  for (const char* stage : {"commit_locks", "commit_callbacks", "commit_room", "commit_log",
                            "fetch_locks", "fetch_memory", "core_wait"}) {
    EXPECT_GT(count_of(after, stage), count_of(before, stage)) << stage;
    EXPECT_THAT(get("/metrics"), HasSubstr(std::string("strake_") + stage + "_seconds_sum"));
  }
}

// Waits for other clients depend on leases, so `LastWaits` checks those in simulated time.
TEST_F(Timing, TellsAProgramWhatItsLastTransactionWaitedFor) {
  Database writer = connect();
  writer.update([&](Transaction& tx) { tx.write(parts[0], tx.read(parts[1])); });
  const Waits saved = last_waits();
  EXPECT_GT(saved.reading, 0ns);
  EXPECT_GT(saved.log, 0ns);

  std::jthread([] { EXPECT_EQ(last_waits().log, 0ns); }).join();
  std::ignore = text(writer, parts[1499]);
  EXPECT_EQ(last_waits().committing, 0ns);
}

TEST_F(Timing, HidesTheLibrarysOwnUpdatesFromAProgram) {
  Waits saved;
  {
    Upload unused = db.upload();
    unused.append(bytes_of(std::string(3 << 20, 'u')));
    set(db, parts[0], "new");
    saved = last_waits();
  }
  EXPECT_EQ(last_waits().committing, saved.committing);
}

// A server that has just restarted admits no commit until earlier read leases have ended.
TEST_F(Timing, LogsASlowCommitWithoutObeyingItsLabel) {
  ASSERT_TRUE(eventually([&] {
    server.stop();
    server.start();
    Database writer = connect({.label = "saver\n\x1b[2J"});
    set(writer, parts[0], "new");
    return last_waits().room >= 100ms;
  }));
  EXPECT_TRUE(eventually([&] { return server.log().find("slow commit") != std::string::npos; }));
  EXPECT_THAT(server.log(), AllOf(ContainsRegex("slow commit [0-9]+ by .*saver.*room [1-9]"),
                                  testing::Not(HasSubstr("\x1b"))));
  EXPECT_GE(status().at("counters").at("slow_commits"), 1);
}

}  // namespace
}  // namespace strake::test
