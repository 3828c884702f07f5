#include "progress.hpp"

#include <algorithm>

namespace failover {
namespace {

class Schedule {
 public:
  Schedule(const Cluster& cluster, Set alive)
      : options_(cluster.options()), cluster_(cluster), alive_(alive) {
    options_.records = most_records - initial_records;
    options_.takeovers = epochs_per_founding - 2;
    cluster_.set_options(options_);
  }
  Schedule(const Schedule&) = delete;
  Schedule& operator=(const Schedule&) = delete;

  // Whether a new record is acknowledged, through the etcd cluster that is running.
  bool commits() {
    const auto quorum = find_quorum();
    if (!quorum) return false;
    each([&](int i) { return cluster_.rejoin_etcd(i, *quorum); });
    each([&](int i) { return cluster_.read_register(i, *quorum); });
    const auto is_primary = [&](int i) { return at(i).role == Role::primary; };
    if (!best(is_primary)) take_over(*quorum);
    const auto primary = best(is_primary);
    if (!primary) return false;
    catch_up(*primary);
    attempt([&] { return cluster_.change_set(*primary, at(*primary).next, *quorum, true); });
    attempt([&] { return cluster_.change_set(*primary, alive_, *quorum, true); });
    if (!cluster_.append(*primary)) return false;
    catch_up(*primary);
    return cluster_.state().acknowledged == at(*primary).log;
  }

  // The same, after a founding by all that are alive.
  bool commits_after_founding(bool vouched) {
    each([&](int i) { return cluster_.restart(i); });
    const int founder = *best([](int) { return true; });
    const int number = std::ranges::max(cluster_.state().at, {}, &Member::number).number + 1;
    if (!cluster_.propose(founder, number, alive_, vouched)) return false;
    each([&](int i) { return cluster_.accept(i, founder); });
    each([&](int i) { return cluster_.confirm(i, founder); });
    return commits();
  }

 private:
  [[nodiscard]] const Member& at(int i) const { return cluster_.state().at[i]; }

  template <class Take>
  void attempt(Take take) {
    const Cluster before = cluster_;
    if (!take()) cluster_ = before;
  }

  template <class Take>
  void each(Take take) {
    for (int i = 0; i < members; ++i) {
      if (has(alive_, i)) attempt([&] { return take(i); });
    }
  }

  // The living member with the best log, of those that `fit`.
  template <class Fit>
  [[nodiscard]] std::optional<int> best(Fit fit) const {
    std::optional<int> found;
    for (int i = 0; i < members; ++i) {
      if (has(alive_, i) && fit(i) && (!found || cluster_.has_better_log(i, *found))) found = i;
    }
    return found;
  }

  std::optional<Quorum> find_quorum() {
    for (int i = 0; i < members; ++i) {
      for (int j = 0; j < members; ++j) {
        if (covers(alive_, bit(i) | bit(j)) && cluster_.read_register(i, {i, j})) return {{i, j}};
      }
    }
    return std::nullopt;
  }

  void take_over(Quorum quorum) {
    const Set in_sync = at(quorum.leader).voter.value.in_sync;
    const auto heir = best([&](int i) { return has(in_sync, i) && at(i).trusted; });
    if (!heir) return;
    attempt([&] { return cluster_.take_over(*heir, quorum, true); });
    each([&](int i) { return cluster_.seal(*heir, i); });
  }

  void catch_up(int primary) {
    for (int left = count(at(primary).log); left > 0; --left) {
      each([&](int i) { return cluster_.follow(i, primary); });
    }
  }

  Options options_;
  Cluster cluster_;
  Set alive_;
};

// Whether it has caught up since it started, and its voter is in the newest etcd cluster.
bool has_recovered(const State& state, int i) {
  const Member& member = state.at[i];
  const auto founding = [](const Member& m) { return number_of(m.voter.value.epoch); };
  const bool seated = count(member.voter.mates) >= 2 &&
                      founding(member) == founding(std::ranges::max(state.at, {}, founding));
  return member.trusted && (seated || member.left_needlessly);
}

}  // namespace

Outcome resume(const Cluster& cluster, Set alive) {
  const State& state = cluster.state();
  bool promised = state.promised;
  bool recovered = true;
  bool bad_disk = false;
  for (int i = 0; i < members; ++i) {
    if (state.at[i].stage <= Stage::discarded) {
      promised = false;
      alive &= ~bit(i);
    }
    if (!has(alive, i)) continue;
    recovered = recovered && has_recovered(state, i);
    bad_disk = bad_disk || state.at[i].bad_disk;
  }
  if (alive == 0) return Outcome::not_promised;
  if (Schedule(cluster, alive).commits() ||
      Schedule(cluster, alive).commits_after_founding(false)) {
    return Outcome::unaided;
  }
  if (promised && (alive == everyone || recovered)) return Outcome::stall;
  if (bad_disk) return Outcome::wait_or_force;
  if (Schedule(cluster, alive).commits_after_founding(true)) return Outcome::vouch;
  return promised ? Outcome::stall : Outcome::not_promised;
}

}  // namespace failover
