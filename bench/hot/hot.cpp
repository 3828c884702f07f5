#include "bench/hot/hot.hpp"

#include <sys/prctl.h>

#include <cmath>
#include <thread>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "bench/hot/totals.hpp"
#include "bench/measure/scoreboard.hpp"
#include "bench/run/relay.hpp"
#include "bench/work/parallel.hpp"

namespace strake::bench {
namespace {

using namespace std::chrono_literals;
using Use = Totals::Use;

// Every edit raises one of its client's 20 parts.
struct HotCase {
  const char* name;
  std::uint32_t clients = 100;
  double rate = 0;            // Edits a second, in all.
  std::uint32_t tops = 1;     // Shared objects, drawn by Zipf's law.
  double reads = 0;           // The share of edits that only read one,
  double writes = 1;          // and that raise one.
  double visits = 0;          // The share that edit a teammate's part.
  bool rolls_up = false;      // Writers also raise their assembly, block and zone.
  Use::How how = Use::raise;  // For those and the tops.
  double round_trip_ms = 0;   // Added for everyone,
  double far_ms = 0;          // or for every tenth client.
  double viewer_ms = 0;  // One more client this far away views a top and a part, once a second.
  double others = 0;     // Private edits a second by 50 more clients, to keep the log busy.
  double burst = 1;      // Multiplies the rate for 3 s, before the measured time.
};

constexpr HotCase office(const char* name, double far_ms, double viewer_ms, double burst) {
  return {.name = name,
          .clients = 500,
          .rate = 4000,
          .tops = tops_per_page,
          .reads = 0.2,
          .writes = 0.025,
          .visits = 0.01,
          .far_ms = far_ms,
          .viewer_ms = viewer_ms,
          .burst = burst};
}

// The `turns` are offered more than one write for each round trip and force of 2 ms.
constexpr auto cases = std::to_array<HotCase>({
    {.name = "one-object", .rate = 300},
    office("all-near", 0, 0, 1),
    office("tenth-far", 40, 0, 1),
    office("far-viewer", 0, 300, 1),
    office("after-burst", 0, 0, 10),
    {.name = "turns-near", .rate = 600},
    {.name = "turns-busy", .rate = 600, .others = 1000},
    {.name = "turns-2ms", .rate = 500, .round_trip_ms = 2},
    {.name = "turns-30ms", .rate = 40, .round_trip_ms = 30},
    {.name = "roll-up", .rate = 500, .rolls_up = true, .round_trip_ms = 2},
    {.name = "roll-up-in-turn",
     .rate = 500,
     .rolls_up = true,
     .how = Use::raise_in_turn,
     .round_trip_ms = 2},
});

constexpr std::uint32_t parts_each = 20;
constexpr std::uint32_t other_clients = 50;
constexpr Duration burst_length = 3s;
// A transaction that has not begun this long after the end never does.
constexpr Duration last_start = 200ms;

enum Crowd : std::uint8_t { near, far, viewer, others };
constexpr std::array group_names{"near", "far", "viewer", "others"};

struct GroupWaits {
  Histogram histogram;        // Of all that were due while measuring.
  Counter failed;             // Of those, with the ones that never began.
  Counter done, runs, rerun;  // Finished while measuring, whenever due.
};

class HotRun {
 public:
  HotRun(const HotCase& chosen, const HotOptions& options)
      : case_(chosen),
        options_(options),
        near_relay_(options.url, from_seconds(chosen.round_trip_ms / 1000)),
        far_relay_(options.url, from_seconds((chosen.far_ms + chosen.viewer_ms) / 1000)),
        popularity_(chosen.tops),
        near_seconds_(options.seconds) {
    if (options.clients > 0) case_.clients = options.clients;
    for (std::uint32_t i = 0; i < case_.clients; ++i) {
      groups_.push_back(case_.far_ms > 0 && i % 10 == 9 ? far : near);
    }
    if (case_.others > 0) groups_.insert(groups_.end(), other_clients, others);
    if (case_.viewer_ms > 0) groups_.push_back(viewer);
  }

  Json run() {
    Database database = Database::connect(options_.url);
    tops_ = totals_.add_file(database, case_.tops);
    if (case_.rolls_up)
      ancestors_ = totals_.add_file(database, std::size_t{tops_per_page} * (4 + 16 + 64));
    // A file each, so that homes are not each other's neighbours.
    while (homes_.size() < groups_.size()) homes_.push_back(totals_.add_file(database, parts_each));

    std::vector<std::optional<Database>> clients(groups_.size());
    in_parallel(clients.size(), [&](std::size_t client) { clients[client] = connect(client); });
    origin_ = Clock::now() + 200ms;
    start_ = origin_ + std::chrono::seconds(options_.warmup_seconds) +
             (case_.burst > 1 ? burst_length : 0s);
    end_ = start_ + std::chrono::seconds(options_.seconds);
    in_parallel(clients.size(), [&](std::size_t client) { work(client, *clients[client]); });

    Database auditor = Database::connect(options_.url);
    Json result{{"case", case_.name}, {"seed", options_.seed}, {"audited", totals_.audit(auditor)}};
    totals_.drop(database);
    for (std::size_t group = 0; group < waits_.size(); ++group) {
      if (std::ranges::count(groups_, group) > 0)
        result[group_names[group]] = summary(waits_[group]);
    }
    for (const Histogram& second : near_seconds_) {
      result["near_p99_ms_by_second"].push_back(percentile_ms(second.counts(), 0.99));
    }
    return result;
  }

 private:
  Database connect(std::size_t client) {
    const Crowd group = groups_[client];
    const bool delayed = group == near && case_.round_trip_ms > 0;
    const std::string& url = group == far || group == viewer ? far_relay_.url()
                             : delayed                       ? near_relay_.url()
                                                             : options_.url;
    Database database = Database::connect(url, {.cache_bytes = client_cache_bytes});
    std::uint32_t attempts = 0;
    for (std::size_t part = 0; part < 3; ++part) {
      totals_.use(database, std::array{Use{homes_[client] + part, Use::raise}}, attempts);
    }
    return database;
  }

  [[nodiscard]] double rate_of(Crowd group) const {
    if (group == viewer) return 1;
    return options_.load *
           (group == others ? case_.others / other_clients : case_.rate / case_.clients);
  }

  [[nodiscard]] std::vector<Use> draw(std::size_t client, Random& random) const {
    const Use top{tops_ + popularity_.draw(random)};
    const auto part_of = [&](std::size_t owner) {
      return homes_[owner] + random.below(parts_each);
    };
    if (groups_[client] == viewer) return {top, {part_of(random.below(case_.clients))}};
    if (groups_[client] == others) return {{part_of(client), Use::raise}};

    const std::size_t teammate =
        (client - client % team_size + random.below(team_size)) % case_.clients;
    const Use part{part_of(random.chance(case_.visits) ? teammate : client), Use::raise};
    const double kind = random.unit();
    if (kind >= case_.writes + case_.reads) return {part};
    if (kind >= case_.writes) return {top, part};
    std::vector uses{part};
    if (case_.rolls_up) {
      // Each is on a page of its own.
      for (const std::size_t ancestor : {20 + client % 64, 4 + client % 16, client % 4}) {
        uses.push_back({ancestors_ + tops_per_page * ancestor, case_.how});
      }
    }
    uses.push_back({top.total, case_.how});
    return uses;
  }

  // Arrivals are random, at the rate of a burst and thinned outside it.
  void work(std::size_t client, Database& database) {
    prctl(PR_SET_TIMERSLACK, 1000);
    Random random{options_.seed, client};
    const double rate = rate_of(groups_[client]) * case_.burst;
    const auto gap = [&] { return from_seconds(-std::log1p(-random.unit()) / rate); };
    for (auto due = origin_ + gap(); due < end_; due += gap()) {
      const bool in_burst = due >= start_ - burst_length && due < start_;
      if (!in_burst && !random.chance(1 / case_.burst)) continue;
      const std::vector<Use> uses = draw(client, random);
      std::this_thread::sleep_until(due);
      std::uint32_t attempts = 0;
      try {
        if (Clock::now() < end_ + last_start) totals_.use(database, uses, attempts);
      } catch (const Error&) {
        attempts = 0;
      }
      record(groups_[client], due, attempts);
    }
  }

  // No attempts is a failure.
  void record(Crowd group, Clock::time_point due, std::uint32_t attempts) {
    const auto now = Clock::now();
    GroupWaits& waits = waits_[group];
    if (attempts > 0 && now >= start_ && now < end_) {
      waits.done.add();
      waits.runs.add(attempts);
      if (attempts > 1) waits.rerun.add();
    }
    if (due < start_) return;
    const Duration wait = std::max(now - due, attempts > 0 ? Duration{} : miss_wait);
    waits.histogram.record(wait);
    if (attempts == 0) waits.failed.add();
    if (group == near) near_seconds_[(due - start_) / 1s].record(wait);
  }

  [[nodiscard]] Json summary(const GroupWaits& waits) const {
    const Json counts = waits.histogram.counts();
    const auto done = static_cast<double>(waits.done.get());
    return {{"offered_per_s", static_cast<double>(total(counts)) / options_.seconds},
            {"done_per_s", done / options_.seconds},
            {"failed", waits.failed.get()},
            {"p50_ms", percentile_ms(counts, 0.5)},
            {"p99_ms", percentile_ms(counts, 0.99)},
            {"retried_share", static_cast<double>(waits.rerun.get()) / std::max(done, 1.0)},
            {"runs_each", static_cast<double>(waits.runs.get()) / std::max(done, 1.0)}};
  }

  HotCase case_;
  const HotOptions& options_;
  Relay near_relay_;
  Relay far_relay_;
  Zipf popularity_;
  std::vector<Crowd> groups_;  // By client.
  Totals totals_;
  std::size_t tops_ = 0;  // The first of them, as for the next two.
  std::size_t ancestors_ = 0;
  std::vector<std::size_t> homes_;  // By client.
  Clock::time_point origin_, start_, end_;
  std::array<GroupWaits, group_names.size()> waits_;
  std::vector<Histogram> near_seconds_;  // By when they were due.
};

}  // namespace

std::vector<std::string> hot_cases() {
  std::vector<std::string> names(cases.size());
  std::ranges::transform(cases, names.begin(), &HotCase::name);
  return names;
}

void run_hot_cases(const HotOptions& options, const std::function<void(const Json&)>& report) {
  for (const HotCase& each : cases) {
    if (!options.cases.empty() && std::ranges::count(options.cases, each.name) == 0) continue;
    report(HotRun(each, options).run());
  }
}

std::string hot_heading() {
  return fmt::format("{:<23}{:>10}{:>8}{:>7}{:>9}{:>9}{:>7}{:>6}\n", "", "offered/s", "done/s",
                     "failed", "p50 ms", "p99 ms", "rerun%", "runs");
}

std::string describe_hot(const Json& result) {
  std::string text;
  for (const char* group : group_names) {
    if (!result.contains(group)) continue;
    const auto figure = [&](const char* key) { return result[group].at(key).get<double>(); };
    text += fmt::format("{:<16}{:<7}{:>10.0f}{:>8.0f}{:>7.0f}{:>9.2f}{:>9.2f}{:>7.1f}{:>6.2f}\n",
                        text.empty() ? result.at("case").get<std::string>() : "", group,
                        figure("offered_per_s"), figure("done_per_s"), figure("failed"),
                        figure("p50_ms"), figure("p99_ms"), 100 * figure("retried_share"),
                        figure("runs_each"));
  }
  return text;
}

}  // namespace strake::bench
