// strake-bench as its users run it, against real servers.
#include <csignal>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "bench/library/vessel.hpp"
#include "bench_program.hpp"

namespace strake::bench {
namespace {

using nlohmann::json;
using test::Command;
using testing::HasSubstr;

class Program : public testing::Test {
 public:
  void SetUp() override { ASSERT_EQ(test::run(command("load --objects 20000")).code, 0); }

  [[nodiscard]] Command command(const std::string& words) const {
    return bench_command(words + " --url " + server.url());
  }
  [[nodiscard]] Command run_command(const std::string& words) const {
    return command("run --clients 12 --processes 2 --load 0.005 --warmup 0 --json " + words);
  }

  // Returns once an edit of the run has committed.
  void wait_for_an_edit() const {
    Database database = Database::connect(server.url());
    const auto commit = [&] { return json::parse(database.status_json())["commit"]; };
    const json before = commit();
    ASSERT_TRUE(test::eventually([&] { return commit() != before; }));
  }

  test::ServerProcess server;
};

TEST_F(Program, LatecomersOpenTheirWork) {
  const json result = result_with_edits(run_command("shift --check-rate 10000"));
  EXPECT_GT(result["opening"]["offered"], 0);
  EXPECT_EQ(result["wrong_answers"], 0);
}

TEST_F(Program, RunsEveryProfileAndVariantOnOneModel) {
  for (const std::string words : {"yard --uniform --burst 2", "storm --move-hot-set 0.3",
                                  "stall --drift 100 --large-save 1 --far-ms 10"}) {
    const json result = result_with_edits(run_command(words + " --check-rate 10000"));
    EXPECT_GT(result["acknowledged_edits"], 0) << words;
    EXPECT_GT(result["audit"]["objects"], 0) << words;
    for (const char* series : {"view", "edit", "hot_edit"}) {
      for (const char* key : {"offered_per_s", "done_per_s", "failed", "retries", "p50_ms",
                              "p99_ms", "p999_ms", "max_ms"}) {
        EXPECT_TRUE(result.at(series).at(key).is_number());
      }
    }
  }
}

TEST_F(Program, FindsEveryAcknowledgedEditAfterACrashOfTheServer) {
  const test::Process bench(run_command("yard --seconds 3"));
  wait_for_an_edit();
  server.restart();
  const json result = sound_result({bench.wait(), bench.out(), bench.err()});
  EXPECT_GT(result["audit"]["objects"], 0);
}

TEST_F(Program, EndsAStalledRunAndCountsWhatItNeverReached) {
  // The run is frozen at its start. It is long so that a late freeze still falls inside it.
  const test::Process bench(run_command("yard --seconds 15 --checks 0"));
  wait_for_an_edit();
  server.freeze();
  ASSERT_TRUE(test::eventually([&] { return bench.err().find("auditing") != std::string::npos; }));
  server.thaw();
  const json result = sound_result({bench.wait(), bench.out(), bench.err()});
  EXPECT_GT(result["edit"]["unfinished"], 0);
  EXPECT_GE(result["edit"]["p99_ms"], 10'000);
}

TEST_F(Program, LeavesAUsableModelWhenItIsKilled) {
  {
    const test::Process bench(run_command("yard --seconds 60"));
    wait_for_an_edit();
  }
  EXPECT_GT(result_with_edits(run_command("yard"))["acknowledged_edits"], 0);
}

TEST_F(Program, ExitsWithOneIfTheDatabaseHasLostAnObject) {
  Database database = Database::connect(server.url());
  const Vessel vessel = Vessel::read(database, Model::yard);
  database.update([&](Transaction& update) {
    update.erase(open_as<Assembly>(update.read(vessel.assemblies[0])).parts[0]);
  });
  const test::Ran ran = test::run(run_command("yard --seconds 1"));
  EXPECT_EQ(ran.code, 1);
  EXPECT_GT(json::parse(ran.out)["wrong_answers"], 0);
}

TEST_F(Program, MergesPartsIntoTheRunThatOneMachineWouldOffer) {
  const std::string words = "yard --seconds 1 --seed 5 --checks 0";
  const test::ReservedPort port;
  const std::string start = " --meet " + port.address();
  const test::TempFolder folder;
  const std::array parts{test::Process(run_command(words + start + " --part 0/2")),
                         test::Process(run_command(words + start + " --part 1/2"))};
  std::string files;
  for (const test::Process& part : parts) {
    ASSERT_EQ(part.wait(), 0) << part.err();
    const auto file = folder.path() / std::to_string(part.pid());
    test::write_file(file, part.out());
    files += " " + file.string();
  }
  EXPECT_THAT(parts[0].err(), HasSubstr("2 of 2 parts are ready"));
  const json merged = sound_result(test::run(bench_command("merge --json" + files)));
  const json whole = sound_result(test::run(run_command(words)));
  EXPECT_EQ(merged["view"]["offered"], whole["view"]["offered"]);
  EXPECT_EQ(merged["edit"]["offered"], whole["edit"]["offered"]);
  EXPECT_THAT(test::run(bench_command("merge" + files + files)).err, HasSubstr("repeats a part"));
}

TEST_F(Program, CallsTheRunOffIfAPartIsKilled) {
  const test::ReservedPort port;
  const std::string words = "yard --seed 5 --meet " + port.address();
  const test::Process first(run_command(words + " --part 0/3"));
  const test::Process second(run_command(words + " --part 1/3"));
  ASSERT_TRUE(test::eventually([&] { return first.err().find("2 of 3") != std::string::npos; }));
  second.signal(SIGKILL);
  EXPECT_EQ(first.wait(), 3);
  EXPECT_THAT(first.err(), HasSubstr("part 1 left before the start"));
  EXPECT_EQ(first.out(), "");
}

TEST_F(Program, NeedsAPlaceForPartsToMeet) {
  for (const std::string meet :
       {"", "--meet 7401", "--meet 127.0.0.1:0", "--meet 127.0.0.1:65536"}) {
    const test::Ran ran = test::run(run_command("yard --seed 5 --part 0/2 " + meet));
    EXPECT_EQ(ran.code, 2) << meet;
    EXPECT_THAT(ran.err, HasSubstr("--meet"));
  }
}

TEST_F(Program, LoadsOnlyOnce) {
  EXPECT_THAT(test::run(command("load --objects 20000")).out, HasSubstr("already loaded"));
  const test::Ran other = test::run(command("load --objects 40000"));
  EXPECT_EQ(other.code, 3);
  EXPECT_THAT(other.err, HasSubstr("already has a model of 20000"));
}

TEST_F(Program, LoadsColdObjectsFortyToAPageAndOnlyThoseThatAreMissing) {
  for (const std::string objects : {"80000", "160000"}) {
    EXPECT_THAT(test::run(command("load --objects 20000 --cold " + objects)).out,
                HasSubstr("loaded 80000 cold objects"));
  }
  const auto pages = Database::connect(server.url()).view([](View& view) {
    std::map<std::uint64_t, int> objects;
    for (const Entry& entry : view.scan(view.file("cold/1").value())) {
      ++objects[static_cast<std::uint64_t>(entry.id) >> 32];
    }
    return objects;
  });
  EXPECT_EQ(pages.size(), 2000);
  EXPECT_THAT(pages, testing::Each(testing::Pair(testing::_, 40)));
}

TEST_F(Program, GetsTheRightAnswersOnEveryPath) {
  // The thread sanitizer makes this 25 s of work for the processor, which other tests share.
  const test::Process paths(command("paths --quick"));
  EXPECT_EQ(paths.wait(5 * test::hang_time), 0) << paths.err();
  EXPECT_THAT(paths.out(), HasSubstr("OO7 tiny delete"));
}

class ProgramWith : public Program, public testing::WithParamInterface<std::string> {};

TEST_P(ProgramWith, RunsItsModelBesideThatOfYard) {
  const std::string& profile = GetParam();
  const test::Ran unloaded = test::run(run_command(profile + " --seconds 1"));
  EXPECT_THAT(unloaded.err, HasSubstr("run `strake-bench load " + profile + "` first"));
  const test::Ran loaded = test::run(command("load " + profile + " --objects 30000"));
  ASSERT_EQ(loaded.code, 0) << loaded.err;
  const json result = result_with_edits(run_command(profile));
  EXPECT_GT(result["audit"]["objects"], 0);
  EXPECT_GE(result["edit"]["per_transaction"]["round_trips"], 1);
  EXPECT_GT(result["per_transaction"]["bytes_lacked"], 0);
}

INSTANTIATE_TEST_SUITE_P(Each, ProgramWith,
                         testing::Values("share", "roam", "spatial", "keys", "tangle", "reissue"),
                         [](const auto& test) { return test.param; });

TEST_F(Program, RefusesAVariantThatIsNotForRoam) {
  EXPECT_EQ(test::run(run_command("roam --uniform")).code, 2);
}

TEST(ProgramWithoutAModel, SaysToLoadOne) {
  const test::ServerProcess server;
  const test::Ran ran = test::run(bench_command("run yard --clients 2 --url " + server.url()));
  EXPECT_EQ(ran.code, 3);
  EXPECT_THAT(ran.err, HasSubstr("run `strake-bench load` first"));
}

}  // namespace
}  // namespace strake::bench
