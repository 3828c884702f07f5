#include "cluster.hpp"

#include <algorithm>
#include <utility>

namespace failover {

Cluster::Cluster(const Options& options) : options_(&options) {
  const bool three = options.start == Start::three;
  state_.lagging_voters = options.lagging_voters;
  state_.records = initial_records;
  state_.log_to = {1, discarded_log};
  state_.epoch_of = {first_epoch(0), first_epoch(0) + 1};

  Member& first = state_.at[0];
  first = {.log = 1, .stage = three ? Stage::formed : Stage::alone, .began_cluster = !three};
  first.role = Role::primary;
  first.epoch = first_epoch(0);
  first.trusted = true;
  first.in_sync = three ? everyone : bit(0);
  found_voter(state_, 0, true);
  write(state_, {0, 0}, {first.epoch, first.in_sync}, true);
  acknowledge(0);
  for (int i = 1; i < members; ++i) {
    if (options.start == Start::forced) state_.at[i] = {discarded_log, 0, Stage::discarded};
    if (!three) continue;
    join(i, 0);
    rejoin_etcd(i, {0, i - 1});
    follow(i, 0);
  }
}

Epoch Cluster::last_epoch(Log log) const {
  return log == 0 ? 0 : state_.epoch_of[std::bit_width(log) - 1];
}

bool Cluster::has_better_log(int a, int b) const {
  const auto rank = [&](Log log) { return std::pair(last_epoch(log), count(log)); };
  return rank(state_.at[a].log) > rank(state_.at[b].log);
}

// Once it has none, no step towards a new reign is worth taking.
bool Cluster::has_records_left() const {
  return state_.records < initial_records + options_->records;
}

bool Cluster::takes_part(int i) const {
  const Stage stage = state_.at[i].stage;
  return !state_.at[i].retired && stage != Stage::outside &&
         (stage != Stage::discarded || !rules().own_history);
}

void Cluster::stand_by(int i) {
  Member& member = state_.at[i];
  member.role = Role::standby;
  member.in_sync = member.next = member.agreed = member.confirmed = 0;
  member.vouched = false;
  member.best_stage = Stage::outside;
  member.acks = {};
}

void Cluster::learn(int i, Epoch epoch) {
  Member& member = state_.at[i];
  if (epoch <= member.epoch) return;
  stand_by(i);
  use_up_grant(i);
  member.epoch = epoch;
  member.number = std::max(member.number, number_of(epoch));
}

// Two members that meet know that neither is alone, and that both are formed if one is.
void Cluster::share_stage(int a, int b) {
  if (!rules().share_stage) return;
  const bool formed = std::max(state_.at[a].stage, state_.at[b].stage) == Stage::formed;
  for (const int i : {a, b}) {
    Stage& stage = state_.at[i].stage;
    if (stage == Stage::alone) stage = Stage::first;
    if (formed) stage = Stage::formed;
  }
}

// The log

bool Cluster::append(int i) {
  Member& primary = state_.at[i];
  if (primary.role != Role::primary || !has_records_left()) return false;
  const int record = state_.records++;
  primary.log |= bit(record);
  state_.log_to[record] = primary.log;
  state_.epoch_of[record] = primary.epoch;
  acknowledge(i);
  return true;
}

bool Cluster::is_durable(const Member& primary, Log log) const {
  Set holders = 0;
  for (int i = 0; i < members; ++i) {
    if (covers(primary.acks[i], log)) holders |= bit(i);
  }
  const auto suffice = [&](Set set) {
    return covers(holders, set) || (options_->any_two && count(holders & set) >= 2);
  };
  return last_epoch(log) == primary.epoch && suffice(primary.in_sync) && suffice(primary.next);
}

// Clients are told at once of all that is durable. Any delay would only tell them less.
void Cluster::acknowledge(int primary) {
  Member& member = state_.at[primary];
  member.acks[primary] = member.log;
  for (const Log log : member.acks) {
    if (!is_durable(member, log)) continue;
    if (!covers(log, state_.acknowledged) && !covers(state_.acknowledged, log))
      state_.forked = true;
    state_.acknowledged |= log;
    if (count(member.in_sync) >= 2) member.stage = Stage::formed;
  }
  if (std::ranges::count(state_.at, Stage::formed, &Member::stage) == members)
    state_.promised = true;
}

bool Cluster::may_follow(int i, int primary) const {
  const Epoch known = state_.at[i].epoch;
  return i != primary && takes_part(i) && state_.at[primary].role == Role::primary &&
         known <= state_.at[primary].epoch && (known != 0 || !rules().read_register);
}

bool Cluster::follow(int i, int primary) {
  if (!may_follow(i, primary)) return false;
  Member& standby = state_.at[i];
  Member& leader = state_.at[primary];
  learn(i, leader.epoch);
  share_stage(i, primary);
  standby.log &= leader.log;
  if (standby.log != leader.log) {
    standby.log |= bit(std::countr_zero<Log>(leader.log & ~standby.log));
  }
  if (last_epoch(standby.log) == leader.epoch) leader.acks[i] |= standby.log;
  if (standby.log == leader.log) {
    standby.trusted = true;
    standby.bad_disk = false;
  }
  acknowledge(primary);
  return true;
}

// A copy counts for nothing until it is whole, so it is an empty log that follows.
bool Cluster::give_up_store(int i, int primary) {
  if (!may_follow(i, primary)) return false;
  Member& standby = state_.at[i];
  const Log durable = state_.at[primary].log & state_.acknowledged;
  if (rules().copy_if_behind && covers(standby.log, durable)) return false;
  learn(i, state_.at[primary].epoch);
  standby.log = 0;
  return true;
}

bool Cluster::join(int i, int primary) {
  if (state_.at[i].stage > Stage::discarded || state_.at[primary].role != Role::primary)
    return false;
  state_.at[i].log = 0;
  state_.at[i].stage = Stage::joined;
  return restart(i);
}

// The register

bool Cluster::read_register(int i, Quorum quorum) {
  const auto value = read(state_, quorum);
  if (!value || !takes_part(i)) return false;
  learn(i, value->epoch);
  return true;
}

// The old seat is removed, and a learner is added and promoted. Until then it counts for nothing.
bool Cluster::rejoin_etcd(int i, Quorum quorum) {
  if (has(state_.at[quorum.leader].voter.mates, i) || !read_register(i, quorum)) return false;
  seat_voter(state_, i, quorum.leader);
  state_.at[i].left_needlessly = false;
  return true;
}

bool Cluster::take_over(int i, Quorum quorum, bool whole) {
  Member& member = state_.at[i];
  if (!has_records_left() || !takes_part(i) || (rules().trust && !member.trusted)) return false;
  auto value = read(state_, quorum);
  if (!value || !has(value->in_sync, i) || value->epoch < member.epoch ||
      value->epoch % epochs_per_founding > options_->takeovers) {
    return false;
  }
  ++value->epoch;
  write(state_, quorum, *value, whole);
  if (!whole) return true;
  learn(i, value->epoch);
  member.role = Role::candidate;
  member.in_sync = value->in_sync;
  member.agreed = bit(i);
  return lead_if_ready(i);
}

bool Cluster::seal(int i, int other) {
  Member& candidate = state_.at[i];
  if (candidate.role != Role::candidate || i == other || !has(candidate.in_sync, other) ||
      !state_.at[other].trusted || state_.at[other].epoch > candidate.epoch) {
    return false;
  }
  learn(other, candidate.epoch);
  if (!has_better_log(other, i)) candidate.agreed |= bit(other);
  return lead_if_ready(i);
}

bool Cluster::lead_if_ready(int i) {
  const Member& candidate = state_.at[i];
  const bool waits = options_->any_two && count(candidate.agreed) < count(candidate.in_sync) - 1;
  return waits || lead(i);
}

bool Cluster::lead(int i) {
  Member& member = state_.at[i];
  const Set in_sync = member.in_sync;
  stand_by(i);
  member.role = Role::primary;
  member.in_sync = in_sync;
  member.trusted = true;
  member.bad_disk = false;
  return append(i);
}

bool Cluster::change_set(int i, Set next, Quorum quorum, bool whole) {
  Member& primary = state_.at[i];
  if (primary.role != Role::primary) return false;
  if (rules().seat_first && state_.at[quorum.leader].voter.sole) return false;
  if (primary.next == 0) {
    if (next == primary.in_sync || !has(next, i) || count(next) < 2) return false;
    for (int j = 0; j < members; ++j) {
      if (has(next, j) && primary.acks[j] != primary.log) return false;
    }
  } else if (next != primary.next) {
    return false;
  }
  const auto value = read(state_, quorum);
  if (!value || value->epoch != primary.epoch) return false;
  write(state_, quorum, {primary.epoch, next}, whole);
  primary.next = whole ? 0 : next;
  if (whole) primary.in_sync = next;
  acknowledge(i);
  return true;
}

}  // namespace failover
