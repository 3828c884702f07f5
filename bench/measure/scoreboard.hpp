#pragma once
#include <exception>

#include <strake/watch.hpp>

#include "bench/measure/breakdown.hpp"
#include "bench/measure/costs.hpp"
#include "bench/work/arrivals.hpp"

namespace strake::bench {

// A transaction that failed or never finished is recorded as having waited at least this long,
// so that it misses every limit.
inline constexpr Duration miss_wait = std::chrono::seconds(10);

// How one scheduled transaction went.
struct Result {
  enum class End : std::uint8_t { done, failed, unfinished };
  ClientNumber client = 0;
  Job job = Job::view;
  Duration due{};
  Duration ended{};
  End end = End::done;
  std::uint32_t attempts = 0;
  Traffic traffic;  // Since the client's last result.
  std::optional<Survey> survey;
  Duration began = due;
  Waits waits;  // Of an edit's last attempt, if the store tells.
};

// All that one machine measures in a run. Shared by threads and by processes forked later.
class Scoreboard {
 public:
  struct Checks {
    Counter objects, finished, restarts, failed;
  };

  explicit Scoreboard(const Workload& workload);

  void record(const Result& result);
  // A commit's writer hears of it with the acknowledgement, so each other watcher's wait is counted
  // from when it was first heard of. A reread counts as a failure.
  void record(const News& heard, Duration at);
  // Counts a WrongAnswer, and prints the first few errors of each sort.
  void complain(const std::exception& error);

  [[nodiscard]] Checks& checks() const { return totals_->checks; }
  [[nodiscard]] Checks& long_check() const { return totals_->long_check; }
  [[nodiscard]] std::uint64_t wrong_answers() const { return totals_->wrong_answers.get(); }

  // A line about a second that has passed, counted from the warm-up's start.
  [[nodiscard]] std::string progress(std::size_t second) const;
  // In a form that add_counts() can merge and summarize() can read.
  [[nodiscard]] Json counts() const;

 private:
  enum Kind : std::uint8_t {
    view,
    cached_view,
    asking_view,
    area_view,
    route_view,
    edit,
    area_edit,
    route_edit,
    hot_edit,
    quiet_write,
    thinker,
    large_save,
    opening,
    far_view,
    far_edit,
    sleeper,
    near_nap,
    news,
    kinds
  };
  struct Series {
    Histogram waits;  // Of all that were due while measuring.
    Counter done;     // Finished while measuring, whenever due.
    Counter failed, unfinished, retries, retried;
    Costs costs;  // Of those that are `done`.
  };
  struct Second {
    Histogram views, edits;  // That finished in it.
    Counter failed;
    Counter commit_gap;  // The longest time without a commit that ended in it, in nanoseconds.
  };
  // Every transaction adds to dozens of these counters. Each core has its own, since passing them
  // among cores would show in the clients' CPU time.
  struct Tally {
    std::array<Series, kinds> series;
    Costs costs;
    Breakdown edit_time;
    Counter acknowledged_edits;

    [[nodiscard]] Json counts() const;
  };
  struct Totals {
    Counter wrong_answers, errors;
    Counter last_commit;  // When, in nanoseconds.
    Checks checks, long_check;
  };

  [[nodiscard]] Tally& tally() const;
  [[nodiscard]] bool measures(Duration at) const {
    return at >= workload_.start() && at < workload_.end();
  }
  void record_view(const Result& result);
  void record_edit(const Result& result);
  void record_in(Kind kind, const Result& result);
  void record_second(const Result& result);

  Workload workload_;
  Shared<Totals> totals_;
  Shared<Tally> tallies_{64};  // By core, modulo its size.
  Shared<Second> seconds_;
  Shared<std::atomic<Duration>> first_heard_{std::size_t{1} << 28};  // By commit, modulo its size.
};

}  // namespace strake::bench
