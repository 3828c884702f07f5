#pragma once
#include <functional>

#include "bench/check/ledger.hpp"
#include "bench/measure/scoreboard.hpp"
#include "bench/work/target.hpp"

namespace strake::bench {

using OpenTarget = std::function<std::unique_ptr<Target>(const std::string& url)>;

// Where a run's clients are, and what they connect to.
struct Placement {
  std::string url;
  OpenTarget open;
  std::uint32_t processes = 0;  // On this machine. Zero is one for every 250 clients.
  // This machine runs share `part` of `parts`, counted from 0.
  std::uint32_t part = 0;
  std::uint32_t parts = 1;
  std::string meet;  // HOST:PORT, where part 0 listens for the others. Empty is no meeting.
  std::uint32_t meet_seconds = 600;  // For every part to come and be ready.
  pid_t server_process = 0;          // If it is on this machine, and its hand-offs are wanted.
  // Adds system calls to the counts. Off, since it needs root and slows every system call. Turn it
  // on for a run that is not timed. See journal/unreleased/37-yardstick.md.
  bool counts_system_calls = false;
};

// A transaction that has not begun this long after the run's end never does.
inline constexpr Duration grace = std::chrono::seconds(1);

// What the processes of a run on one machine share. Make it before they are forked.
class Stage {
 public:
  Stage(const Workload& offered, Placement where)
      : workload(offered),
        placement(std::move(where)),
        score(offered),
        schedules(offered.clients()) {}

  // Called once by each process that is ready. Waits for begin(), and returns its time.
  [[nodiscard]] Clock::time_point wait_to_begin();
  [[nodiscard]] std::uint64_t processes_ready() const { return start_->ready.get(); }
  void begin(Clock::time_point origin) { start_->origin.add(origin.time_since_epoch().count()); }

  const Workload workload;
  const Placement placement;
  Ledger ledger;
  Scoreboard score;
  Shared<Arrivals> schedules;  // By client: its first transaction that has no result yet.

 private:
  struct Start {
    Counter ready, origin;
  };
  Shared<Start> start_;
};

}  // namespace strake::bench
