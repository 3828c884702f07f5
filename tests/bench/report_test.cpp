#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "bench/measure/report.hpp"
#include "bench/measure/scoreboard.hpp"

namespace strake::bench {
namespace {

using namespace std::chrono_literals;

constexpr Workload ten_seconds{.warmup_seconds = 1, .seconds = 10};

Json counts_of(const Scoreboard& score, int seed = 1) {
  Json counts = score.counts();
  counts.update({{"settings", {{"seconds", ten_seconds.seconds}, {"seed", seed}}},
                 {"audit", {}},
                 {"crashed_processes", 0}});
  return counts;
}

void record_edits(Scoreboard& score, int count, Duration wait) {
  for (int i = 0; i < count; ++i) score.record({0, Job::edit, 2s, 2s + wait});
}

TEST(Histogram, NeverUnderstatesAndIsWithinOneThirtySecond) {
  for (Duration wait = 1ns; wait < 1h; wait += wait / 7 + 1ns) {
    const auto histogram = std::make_unique<Histogram>();
    histogram->record(wait);
    histogram->record(2h);
    const double exact = static_cast<double>(wait.count()) / 1e6;
    EXPECT_GE(percentile_ms(histogram->counts(), 0.5), exact);
    EXPECT_LE(percentile_ms(histogram->counts(), 0.5), exact * 33 / 32);
  }
}

TEST(Report, GivesEachSecondTheLongestGapBetweenCommitsOnAnyMachine) {
  Scoreboard paused(ten_seconds);
  Scoreboard steady(ten_seconds);
  for (const Duration at : {1900ms, 3100ms, 3000ms, 3200ms}) paused.record({0, Job::edit, at, at});
  paused.record({0, Job::view, 2500ms, 2500ms});
  for (const Duration at : {2950ms, 3050ms}) steady.record({0, Job::edit, at, at});
  Json sum;
  add_counts(sum, counts_of(paused));
  add_counts(sum, counts_of(steady));
  EXPECT_EQ(summarize(sum)["timeline"]["commit_gap_ms"][2], 1200);
}

TEST(Report, MergesHistogramsAndNotPercentiles) {
  Scoreboard busy(ten_seconds);
  Scoreboard slow(ten_seconds);
  record_edits(busy, 995, 1ms);
  record_edits(slow, 5, 100ms);
  Json sum;
  add_counts(sum, counts_of(busy));
  add_counts(sum, counts_of(slow));

  const Json summary = summarize(sum);
  EXPECT_EQ(summary["edit"]["done_per_s"], 100);
  EXPECT_NEAR(summary["edit"]["p99_ms"], 1, 0.04);
  EXPECT_EQ(summary["edit"]["p999_ms"], 100);
  EXPECT_EQ(summary["edit"]["max_ms"], 100);
  EXPECT_EQ(summary["timeline"]["edits"][1], 1000);
  EXPECT_THROW(add_counts(sum, counts_of(slow, 2)), std::runtime_error);
}

TEST(Report, TellsWhereTheSlowestEditsSpentTheirTimeApartFromTheRest) {
  Scoreboard quick(ten_seconds);
  Scoreboard slow(ten_seconds);
  const Waits logged{.reading = 1ms, .committing = 2ms, .log = 1500us};
  for (int i = 0; i < 99; ++i)
    quick.record({.job = Job::edit, .due = 2s, .ended = 2s + 4ms, .waits = logged});
  slow.record({.job = Job::edit,
               .due = 2s,
               .ended = 2s + 100ms,
               .began = 2s + 30ms,
               .waits = {.reruns = 2, .reading = 60ms, .locks = 50ms}});
  Json sum;
  add_counts(sum, counts_of(quick));
  add_counts(sum, counts_of(slow));

  const Json time = summarize(sum)["edit_time"];
  EXPECT_EQ(time["fastest_90"], Json::parse(R"({"reruns": 0, "ms": {"late": 0, "client": 1,
      "exchanges": 1.5, "locks": 0, "callbacks": 0, "room": 0, "log": 1.5}})"));
  EXPECT_EQ(time["slowest_1"], Json::parse(R"({"reruns": 2, "ms": {"late": 30, "client": 10,
      "exchanges": 10, "locks": 50, "callbacks": 0, "room": 0, "log": 0}})"));
  EXPECT_EQ(time["p50"]["ms"]["log"], 1.5);
}

TEST(Report, AQuickFailureIsStillAMiss) {
  Scoreboard score(ten_seconds);
  record_edits(score, 98, 1ms);
  score.record({0, Job::edit, 2s, 2s + 1us, Result::End::failed});
  score.record({0, Job::hot_edit, 10s, 12s, Result::End::unfinished});
  score.record({0, Job::edit, 500ms, 600ms, Result::End::failed});  // In the warm-up.

  const Json summary = summarize(counts_of(score));
  EXPECT_EQ(summary["edit"]["offered"], 100);
  EXPECT_EQ(summary["edit"]["failed"], 2);
  EXPECT_EQ(summary["hot_edit"]["unfinished"], 1);
  EXPECT_EQ(summary["edit"]["p99_ms"], 10'000);
}

}  // namespace
}  // namespace strake::bench
