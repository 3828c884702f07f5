#pragma once
#include <ostream>

#include "history/events.hpp"

namespace strake::history {

enum class Anomaly : std::uint8_t {
  uncommitted_read,  // P3: a value that no committed transaction wrote.
  fractured_read,    // P3: reads that fit no single state.
  stale_read,        // P1, P2, P6: a state older than one known before the attempt began.
  not_serializable,  // P2: a writer's reads were out of date at its commit.
  commit_order,      // P2: commit numbers repeat, or run against real time.
  outcome_changed,   // P1, P5
  unasked_commit,    // P4, P5: an id committed that no client asked to commit.
  unsettled,         // P5: nobody learned how a commit ended, so the history cannot be judged.
  id_reused,
  lock_outlived,  // P4
  two_holders,    // A claim was granted while another process still held one on its object.
  false_loss,     // ClaimLost, though no other process can have changed the object since the claim.
  overwritten,    // A save under a claim replaced another process's edit that its draft lacked.
  trespass,       // A write committed within another account's check-out.
  mistold,        // A watch missed, invented or misordered a change.
  misrevised,     // A revision was lost, or is not the state of its commit.
  complaint,
};

struct Breach {
  Anomaly anomaly;
  std::string explanation;
};
std::ostream& operator<<(std::ostream& out, const Breach& breach);

struct CheckOptions {
  Duration clock_error{};  // The most that two machines' clocks may differ.
  Duration lock_limit = std::chrono::seconds(10);
  std::size_t most_breaches = 10;
};

struct Report {
  std::vector<Breach> breaches;
  std::size_t attempts = 0;
  std::size_t commits = 0;  // That wrote something.
  std::size_t reads = 0;
};

// Checks a complete history, from an empty database on, in O(n log n).
//
// Commit numbers propose the serial order of writers, and the checker verifies it: each writer
// must have read the state just before its own. Every attempt, even an aborted one, is then put
// at the earliest state that fits its reads and is no older than any state that was known when it
// began. The earliest choice leaves the most room for later attempts, so if it fails, all do.
[[nodiscard]] Report check_history(const History& history, const CheckOptions& options = {});

}  // namespace strake::history
