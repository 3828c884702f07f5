#include "bench/measure/scoreboard.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "bench/model/objects.hpp"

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

void Scoreboard::record(const Result& result) {
  const bool far = workload_.is_far(result.client);
  const bool done = result.end == Result::End::done;
  if (done && result.job != Job::view) totals_->acknowledged_edits.add();
  if (done && measures(result.ended)) record_traffic(result.traffic);

  if (result.job == Job::thought) {
    record_in(thinker, result);
  } else if (result.job == Job::large_save) {
    record_in(large_save, result);
  } else if (far) {
    record_in(result.job == Job::view ? far_view : far_edit, result);
  } else if (result.job == Job::view) {
    record_in(view, result);
    record_in(done && result.traffic.page_misses == 0 ? cached_view : asking_view, result);
    record_second(result);
  } else {
    record_in(edit, result);
    if (result.job == Job::hot_edit) record_in(hot_edit, result);
    if (result.job == Job::quiet_write) record_in(quiet_write, result);
    record_second(result);
  }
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
  Series& series = totals_->series[kind];
  const bool done = result.end == Result::End::done;
  if (done && measures(result.ended)) series.done.add();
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
  } else {
    (result.job == Job::view ? second.views : second.edits).record(result.ended - result.due);
  }
}

void Scoreboard::record_traffic(const Counters& traffic) {
  totals_->transactions.add();
  totals_->hits.add(traffic.page_hits);
  totals_->misses.add(traffic.page_misses);
  totals_->messages.add(traffic.messages_sent + traffic.messages_received);
  totals_->bytes.add(traffic.bytes_received);
  totals_->callbacks.add(traffic.callbacks);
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

Json Scoreboard::counts() const {
  static constexpr std::array<const char*, kinds> names{
      "view",    "cached_view", "asking_view", "edit",     "hot_edit", "quiet_write",
      "thinker", "large_save",  "far_view",    "far_edit", "news"};
  Json counts{{"wrong_answers", wrong_answers()},
              {"acknowledged_edits", totals_->acknowledged_edits.get()},
              {"transactions", totals_->transactions.get()},
              {"hits", totals_->hits.get()},
              {"misses", totals_->misses.get()},
              {"messages", totals_->messages.get()},
              {"bytes", totals_->bytes.get()},
              {"callbacks", totals_->callbacks.get()},
              {"checks", counts_of(checks())},
              {"long_check", counts_of(long_check())}};
  for (std::size_t kind = 0; kind < kinds; ++kind) {
    const Series& series = totals_->series[kind];
    counts["series"][names[kind]] = {
        {"waits", series.waits.counts()},  {"done", series.done.get()},
        {"failed", series.failed.get()},   {"unfinished", series.unfinished.get()},
        {"retries", series.retries.get()}, {"retried", series.retried.get()}};
  }
  for (std::size_t i = workload_.start() / 1s; i < seconds_.size(); ++i) {
    counts["timeline"].push_back({{"views", seconds_[i].views.counts()},
                                  {"edits", seconds_[i].edits.counts()},
                                  {"failed", seconds_[i].failed.get()}});
  }
  return counts;
}

}  // namespace strake::bench
