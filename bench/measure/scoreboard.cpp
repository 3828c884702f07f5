#include "bench/measure/scoreboard.hpp"

#include <sched.h>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "bench/measure/report.hpp"
#include "bench/model/objects.hpp"
#include "bench/work/naps.hpp"

namespace strake::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t complaints_printed = 5;

Json counts_of(const Scoreboard::Checks& checks) {
  return {{"objects", checks.objects.get()},
          {"finished", checks.finished.get()},
          {"restarts", checks.restarts.get()},
          {"failed", checks.failed.get()}};
}

}  // namespace

Scoreboard::Scoreboard(const Workload& workload)
    : workload_(workload), seconds_(workload.end() / 1s) {}

Scoreboard::Tally& Scoreboard::tally() const {
  return tallies_[static_cast<std::size_t>(sched_getcpu()) % tallies_.size()];
}

void Scoreboard::record(const Result& result) {
  const bool far = workload_.is_far(result.client);
  const bool done = result.end == Result::End::done;
  if (done && !is_view(result.job)) tally().acknowledged_edits.add();
  if (done && measures(result.ended)) tally().costs.add(result.traffic, result.survey);

  if (result.job == Job::thought) {
    record_in(thinker, result);
  } else if (result.job == Job::large_save) {
    record_in(large_save, result);
  } else if (result.job == Job::opening) {
    record_in(opening, result);
  } else if (!naps_of(workload_, result.client).empty()) {
    record_in(sleeper, result);
  } else if (is_near_a_nap(workload_, result.due)) {
    record_in(near_nap, result);
    record_second(result);
  } else if (far) {
    record_in(is_view(result.job) ? far_view : far_edit, result);
  } else if (is_view(result.job)) {
    record_view(result);
  } else {
    record_edit(result);
  }
}

void Scoreboard::record_view(const Result& result) {
  const bool cached = result.end == Result::End::done && result.traffic.round_trips == 0;
  record_in(view, result);
  record_in(cached ? cached_view : asking_view, result);
  if (workload_.profile == Profile::roam)
    record_in(result.job == Job::route_view ? route_view : area_view, result);
  record_second(result);
}

void Scoreboard::record_edit(const Result& result) {
  record_in(edit, result);
  if (result.end == Result::End::done && measures(result.due))
    tally().edit_time.add(result.began - result.due, result.ended - result.due, result.waits);
  if (workload_.profile == Profile::roam || workload_.profile == Profile::tangle)
    record_in(result.job == Job::route_edit ? route_edit : area_edit, result);
  if (result.job == Job::hot_edit) record_in(hot_edit, result);
  if (result.job == Job::quiet_write) record_in(quiet_write, result);
  record_second(result);
}

void Scoreboard::record(const News& heard, Duration at) {
  if (heard.reread) record_in(news, {.due = at, .ended = at, .end = Result::End::failed});
  CommitNumber last = 0;
  for (const auto& change : heard.changes) {
    if (std::exchange(last, change.commit) == change.commit) continue;
    Duration first{};
    if (first_heard_[last % first_heard_.size()].compare_exchange_strong(first, at)) continue;
    record_in(news, {.due = first, .ended = std::max(first, at)});
  }
}

void Scoreboard::record_in(Kind kind, const Result& result) {
  Series& series = tally().series[kind];
  const bool done = result.end == Result::End::done;
  if (done && measures(result.ended)) {
    series.done.add();
    series.costs.add(result.traffic, result.survey);
  }
  if (!measures(result.due)) return;
  series.waits.record(std::max(result.ended - result.due, done ? Duration{} : miss_wait));
  if (!done) series.failed.add();
  if (result.end == Result::End::unfinished) series.unfinished.add();
  if (result.attempts > 1) {
    series.retries.add(result.attempts - 1);
    series.retried.add();
  }
}

void Scoreboard::record_second(const Result& result) {
  if (result.ended >= workload_.end()) return;
  Second& second = seconds_[result.ended / 1s];
  if (result.end != Result::End::done) {
    second.failed.add();
    return;
  }
  (is_view(result.job) ? second.views : second.edits).record(result.ended - result.due);
  if (is_view(result.job)) return;
  const auto at = static_cast<std::uint64_t>(result.ended.count());
  second.commit_gap.raise_to(at - std::min(at, totals_->last_commit.raise_to(at)));
}

void Scoreboard::complain(const std::exception& error) {
  const bool wrong = dynamic_cast<const WrongAnswer*>(&error) != nullptr;
  if ((wrong ? totals_->wrong_answers : totals_->errors).add() < complaints_printed) {
    fmt::print(stderr, "{}: {}\n", wrong ? "WRONG ANSWER" : "failed", error.what());
  }
}

std::string Scoreboard::progress(std::size_t second) const {
  const Json views = seconds_[second].views.counts();
  const Json edits = seconds_[second].edits.counts();
  const auto number = static_cast<std::int64_t>(second) + 1 - workload_.start() / 1s;
  return fmt::format(
      "{:>7} {:>7} views (p99 {:>8.2f} ms) {:>6} edits (p99 {:>8.2f} ms) {:>5} failed {} wrong",
      number > 0 ? fmt::format("{} s", number) : "warm-up", total(views),
      percentile_ms(views, 0.99), total(edits), percentile_ms(edits, 0.99),
      seconds_[second].failed.get(), wrong_answers());
}

Json Scoreboard::Tally::counts() const {
  static constexpr std::array<const char*, kinds> names{
      "view",      "cached_view", "asking_view", "area_view",   "route_view", "edit",
      "area_edit", "route_edit",  "hot_edit",    "quiet_write", "thinker",    "large_save",
      "opening",   "far_view",    "far_edit",    "sleeper",     "near_nap",   "news"};
  Json counts{{"acknowledged_edits", acknowledged_edits.get()},
              {"costs", costs.counts()},
              {"edit_time", edit_time.counts()}};
  for (std::size_t kind = 0; kind < kinds; ++kind) {
    const Series& one = series[kind];
    counts["series"][names[kind]] = {
        {"waits", one.waits.counts()},  {"done", one.done.get()},
        {"failed", one.failed.get()},   {"unfinished", one.unfinished.get()},
        {"retries", one.retries.get()}, {"retried", one.retried.get()},
        {"costs", one.costs.counts()}};
  }
  return counts;
}

Json Scoreboard::counts() const {
  Json counts{{"wrong_answers", wrong_answers()},
              {"checks", counts_of(checks())},
              {"long_check", counts_of(long_check())}};
  for (std::size_t i = 0; i < tallies_.size(); ++i) add_up(counts, tallies_[i].counts());
  for (std::size_t i = workload_.start() / 1s; i < seconds_.size(); ++i) {
    counts["timeline"].push_back({{"views", seconds_[i].views.counts()},
                                  {"edits", seconds_[i].edits.counts()},
                                  {"failed", seconds_[i].failed.get()},
                                  {"commit_gap", {{"max", seconds_[i].commit_gap.get()}}}});
  }
  return counts;
}

}  // namespace strake::bench
