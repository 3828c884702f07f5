#include "sim/seeds/plan.hpp"

namespace strake::sim {
namespace {

using limits::kib;
using limits::mib;

// Or leaves the setting at its default.
template <class T>
void vary(Dice& dice, T& setting, std::type_identity_t<T> low, std::type_identity_t<T> high,
          unsigned percent = 50) {
  if (dice.percent(percent)) setting = static_cast<T>(dice.scale(low, high));
}

void vary_core(Dice& dice, core::Settings& core) {
  vary(dice, core.read_lease, 150ms, 500ms);
  vary(dice, core.session_lease, 2s, 8s);
  vary(dice, core.first_patience, 1ms, 200ms);
  vary(dice, core.callback_burst, 1, 4);
  vary(dice, core.callback_interval, 100us, 20ms);
  vary(dice, core.watch_interval, 1ms, 500ms);
  vary(dice, core.watch_notes, 1, 8, 25);
  vary(dice, core.locks_before_files, 1, 8, 25);
  vary(dice, core.locks_before_database, 2, 16, 25);
  vary(dice, core.tracked_runs, 1, 32, 15);
  vary(dice, core.neighbourhood_unrest, 1ns, 100ms, 75);
  vary(dice, core.unseen_changes, 1, 16, 25);
  vary(dice, core.longest_throttle, 10ms, 1s);
  vary(dice, core.steps_per_turn, 1, 8, 25);
}

void vary_store(Dice& dice, StoreOptions& store) {
  vary(dice, store.memory_bytes, 64 * kib, 4 * mib);
  vary(dice, store.old_version_bytes, 4 * kib, 4 * mib);
  vary(dice, store.max_tail_bytes, store.min_tail_bytes, mib);
  vary(dice, store.checkpoint_bytes, 4 * kib, 256 * kib);
  vary(dice, store.group_bytes, 4 * kib, 256 * kib);
  vary(dice, store.batch_bytes, 4 * kib, 64 * kib);
  vary(dice, store.receipts_per_file, 2, 256);
  store.segment_bytes = dice.between(2, 8) * 4 * block_size;
  store.slab_bytes = dice.between(1, 4) * 4 * block_size;
}

history::Shape draw_shape(Dice& dice) {
  history::Shape shape;
  shape.files = dice.between(1, 3);
  shape.fixtures = dice.scale(3, 60);
  shape.names = dice.scale(1, 80);
  shape.small_object = dice.scale(64, 1900);
  shape.large_object = dice.percent(15) ? 600 * kib : 20 * kib;
  shape.most_steps = dice.scale(1, 12);
  shape.longest_thought = dice.scale(20ms, 3s);
  shape.updates = dice.between(10, 90);
  const auto often = [&](std::uint64_t most) { return dice.percent(60) ? dice.scale(1, most) : 0; };
  shape.claims = often(10);
  shape.questions = often(15);
  shape.thoughts = often(20);
  shape.scans = often(20);
  shape.named = often(90);
  shape.large = often(10);
  return shape;
}

// A lease breaks only if the server stays up while a client is out of touch in mid-transaction.
void strain_caches(Dice& dice, Plan& plan) {
  const Duration lease = plan.server.core.read_lease;
  plan.faults = {Fault::delay, Fault::delay, Fault::freeze_client};
  if (dice.percent(30)) plan.faults.push_back(Fault::cut);
  if (dice.percent(30)) plan.faults.push_back(Fault::stall_disk);
  plan.fault_interval = dice.scale(lease / 2, 3 * lease);
  plan.longest_fault = 3 * lease;
  plan.longest_rest = dice.scale(lease / 10, 2 * lease);
  plan.shape.updates = dice.between(15, 50);
  plan.shape.thoughts = dice.between(5, 30);
  plan.shape.longest_thought = dice.scale(lease / 10, 2 * lease);
  plan.shape.most_steps = dice.between(2, 6);
  plan.shape.fixtures = dice.scale(3, 24);
  plan.transactions = 300;
}

// A claim changes hands wrongly only if its holder misses the end of its session while others ask.
void strain_claims(Dice& dice, Plan& plan) {
  const Duration lease = plan.server.core.read_lease;
  plan.faults = {Fault::cut, Fault::cut, Fault::delay, Fault::freeze_client};
  if (dice.percent(30)) plan.faults.push_back(Fault::crash_server);
  plan.fault_interval = dice.scale(lease / 2, 3 * lease);
  plan.longest_fault = 6 * lease;
  plan.longest_rest = lease / 2;
  plan.shape.claims = dice.between(40, 80);
  plan.shape.longest_thought = dice.scale(lease, 4 * lease);
  plan.transactions = 300;
  if (dice.percent(50)) plan.shape.undos = dice.between(20, 60);
}

// Lower seeds keep the histories that bugs were found with.
constexpr std::uint64_t first_seed_with_long_keys = 800;
constexpr std::uint64_t first_seed_with_crates = 900;
constexpr std::uint64_t first_seed_with_a_quarry = 1000;
constexpr std::uint64_t first_seed_with_mirrors = 1000;
constexpr std::uint64_t first_seed_with_a_surveyor = 2000;
constexpr std::uint64_t first_seed_with_limited_accounts = 1000;

// A phantom needs a leaf to split or merge while an update that found a key absent there is open.
void strain_index(Dice& dice, Plan& plan) {
  plan.shape.long_keys = dice.percent(30) ? 1500 : dice.scale(100, 600);
  plan.shape.indexed = 0;
  plan.shape.claims = plan.shape.undos = 0;
  plan.shape.updates = dice.between(60, 95);
  plan.shape.most_steps = dice.between(3, 10);
  plan.shape.thoughts = dice.between(5, 30);
  plan.shape.longest_thought = dice.scale(20ms, 500ms);
  plan.longest_rest = dice.scale(1ms, 100ms);
  plan.server.store.segment_bytes *= 16;  // A split gives up if the log has no room for its pages.
  plan.transactions = 120;
}

// So few clients never make a node busy. But to them it is, if the server has no room to track it.
void make_trees_busy(Dice& dice, Plan& plan) {
  if (dice.percent(60)) {
    strain_index(dice, plan);
  } else {  // Only short keys are enough to cut an excerpt.
    plan.shape.indexed = dice.between(40, 90);
    plan.shape.updates = dice.between(30, 70);
  }
  plan.server.core.tracked_runs = dice.percent(50) ? 0 : dice.between(4, 24);
}

// Such a seed ends with a restore of its own.
void add_mirrors(Dice& dice, Plan& plan) {
  plan.mirrors = dice.between(2, 4);
  vary(dice, plan.server.store.trail.bytes, 8 * kib, 128 * kib, 40);
  plan.ending = Ending::none;
}

void add_later_features(Dice& dice, Dice& calls, std::uint64_t seed, Plan& plan) {
  if (seed >= first_seed_with_long_keys && seed % 4 == 3) strain_index(dice, plan);
  if (seed >= first_seed_with_long_keys && seed % 8 == 1) make_trees_busy(dice, plan);
  if (seed >= first_seed_with_crates && seed % 16 == 6) {
    plan.shape.shelf = calls.scale(30, 70);
    plan.shape.crates = true;
  }
  if (seed >= first_seed_with_a_quarry && seed % 32 == 13) {
    plan.has_quarry = true;
    plan.faults.push_back(Fault::crash_server);
  }
  if (seed >= first_seed_with_mirrors && seed % 5 == 2) add_mirrors(dice, plan);
  if (seed >= first_seed_with_a_surveyor && seed % 5 == 4) {
    plan.has_surveyor = true;
    plan.faults.push_back(Fault::crash_server);
  }
  if (seed >= first_seed_with_limited_accounts && seed % 7 == 3)
    plan.subcontractors = calls.between(1, 3);
}

}  // namespace

Plan draw_plan(Dice& dice, std::uint64_t seed) {
  Plan plan{.shape = draw_shape(dice)};
  plan.server.checks_locks = true;
  vary_core(dice, plan.server.core);
  vary_store(dice, plan.server.store);
  plan.server.core.large_commit_room = plan.server.store.memory_bytes / 8;
  plan.server.maintainers = dice.between(1, 4);
  vary(dice, plan.server.maintenance_interval, 20ms, 500ms);
  vary(dice, plan.server.thread_latency, 10us, 3ms);
  vary(dice, plan.server.congestion, 1, 50, 25);

  const std::uint64_t share = dice.percent(10) ? 0 : dice.between(20, 90);
  for (int fault = 0; fault <= static_cast<int>(Fault::fill_disk); ++fault) {
    if (dice.percent(share)) plan.faults.push_back(static_cast<Fault>(fault));
  }
  plan.fault_interval = dice.scale(30ms, 3s);
  plan.longest_fault = dice.scale(300ms, 15s);
  plan.longest_rest = dice.scale(1ms, 2s);
  plan.slowest_route = dice.scale(100us, 30ms);
  plan.slowest_disk = dice.scale(50us, 10ms);
  vary(dice, plan.preemption_odds, 3, 100, 70);
  plan.longest_preemption = dice.scale(50us, 20ms);
  plan.clients = dice.between(2, 5);
  plan.most_threads = dice.between(1, 3);
  plan.transactions = dice.between(40, 300);
  if (dice.percent(15)) plan.ending = dice.percent(70) ? Ending::old_disk : Ending::new_history;
  if (dice.percent(40)) strain_caches(dice, plan);
  if (dice.percent(20)) {  // The cleaners expire what they can while the core lags behind.
    plan.server.longest_indexing = dice.scale(50ms, 500ms);
    plan.server.store.old_version_bytes = dice.below(4 * kib);
  }
  if (dice.percent(10)) strain_claims(dice, plan);
  if (Dice spare = dice; plan.ending == Ending::none && spare.percent(20)) {
    plan.ending = spare.percent(70) ? Ending::adopted_disk : Ending::old_then_real;
  }
  Dice calls(~Dice(dice).next());  // Seeds that do not use these calls run as they would without.
  if (calls.percent(35)) plan.shape.totals = calls.scale(5, 80);
  if (calls.percent(25)) plan.shape.shelf = calls.scale(10, 70);
  if (calls.percent(35)) plan.shape.revisions = calls.scale(5, 50);
  add_later_features(dice, calls, seed, plan);
  // The shortest round trips are a fraction of the longest, so this makes some clients far.
  Dice spare = dice;
  vary(spare, plan.server.core.longest_bar, 10us, 4ms);
  vary(spare, plan.server.core.far, 50us, plan.slowest_route, 60);
  vary(spare, plan.server.core.patience_for_expected, 10us, 100ms);
  if (spare.percent(40)) {  // A seed has few updates, so few must make a jam.
    plan.server.core.jam = spare.between(1, 3);
    plan.server.core.flowing = spare.between(1, plan.server.core.jam);
  }
  if (spare.percent(40)) plan.server.core.least_window = spare.between(1, 2);
  return plan;
}

}  // namespace strake::sim
