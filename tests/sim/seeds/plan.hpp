#pragma once
#include "history/workload/steps.hpp"
#include "sim/world.hpp"

namespace strake::sim {

enum class Fault : std::uint8_t {
  delay,  // A route holds one or both directions for a while.
  cut,    // A connection breaks, one or both ways, and each end may or may not be told.
  freeze_client,
  kill_client,
  freeze_server,
  crash_server,  // At a moment, or at a disk operation, which may be one of recovery's.
  stall_disk,
  fail_disk,        // An operation fails.
  fail_page_reads,  // All of them, for a while.
  fill_disk,
};

// What the server is started on after the audit.
enum class Ending : std::uint8_t {
  none,
  old_disk,
  new_history,    // An empty database.
  adopted_disk,   // An old disk that has been given a new history.
  old_then_real,  // An old disk that a client only reads from, and then the real one again.
};

// All that a seed decides before its run begins. Each seed leaves out some faults and some kinds
// of work, and shrinks some limits, since what is always on hides bugs in what it crowds out.
struct Plan {
  ServerOptions server;
  history::Shape shape;
  std::vector<Fault> faults;
  Duration fault_interval{};  // The longest between two faults.
  Duration longest_fault{};
  Duration longest_rest{};  // Between a thread's transactions.
  Duration slowest_route{};
  Duration slowest_disk{};
  std::uint64_t preemption_odds = 0;
  Duration longest_preemption{};
  unsigned clients = 0;
  unsigned most_threads = 0;         // In each.
  unsigned transactions = 0;         // In all, while faults last.
  bool reads_from_standbys = false;  // Each process then has a second connection.
  bool has_quarry = false;           // Extents are then handed out fast, and checkpoints are slow.
  unsigned subcontractors = 0;       // Processes of limited accounts.
  unsigned mirrors = 0;              // Programs that follow the trail.
  bool has_surveyor = false;         // A program that keeps long views through the faults.
  Ending ending = Ending::none;

  [[nodiscard]] bool trims_trail() const { return server.store.trail.bytes != UINT64_MAX; }
};

[[nodiscard]] Plan draw_plan(Dice& dice, std::uint64_t seed);

}  // namespace strake::sim
