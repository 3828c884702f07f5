// The steps of Cluster that are faults.
#include <algorithm>
#include <utility>

#include "cluster.hpp"

namespace failover {

bool Cluster::restart(int i) {
  Member& member = state_.at[i];
  stand_by(i);
  member.epoch = 0;
  member.trusted = member.left_needlessly = false;
  if (!rules().force_number) member.number = number_of(last_epoch(member.log));
  if (!rules().new_seat) {
    member.voter = {.mates = member.voter.mates, .sole = member.voter.sole};
  } else if (rules().discard_voter) {
    stop_voter(state_, i);
  }
  return true;
}

bool Cluster::may_go_bad(int i) const {
  const Member& a = state_.at[(i + 1) % members];
  const Member& b = state_.at[(i + 2) % members];
  if (!a.bad_disk && !b.bad_disk) return true;
  const Member& last = a.bad_disk ? b : a;
  const auto latest_founding = std::max(
      {a.number, b.number, state_.at[i].number, number_of(std::ranges::max(state_.epoch_of))});
  return options_->two_bad_disks && !last.bad_disk && covers(last.log, state_.acknowledged) &&
         number_of(last_epoch(last.log)) >= latest_founding;
}

bool Cluster::was_at_stage(int i, Stage stage, bool empty) const {
  const Member& member = state_.at[i];
  if (empty) return stage == Stage::joined;
  if (stage > member.stage) return false;
  switch (stage) {
    case Stage::outside: return false;
    case Stage::discarded: return options_->start == Start::forced;
    case Stage::unstarted: return member.began_cluster && !rules().init_in_memory;
    case Stage::alone:
    case Stage::first: return member.began_cluster;
    case Stage::joined: return !member.began_cluster && options_->start != Start::three;
    case Stage::formed: return true;
  }
  return false;
}

// An old disk may hold any log that was ever written, unless that runs ahead of its own.
bool Cluster::put_back(int i, int record, Stage stage) {
  Member& member = state_.at[i];
  const bool was_retired = std::exchange(member.retired, false);
  if (record >= state_.records || !takes_part(i) || !may_go_bad(i)) return false;
  const Log log = record < 0 ? 0 : state_.log_to[record];
  if (!was_at_stage(i, stage, log == 0) || (log == discarded_log) != (stage == Stage::discarded)) {
    return false;
  }
  if (member.log != 0 && log != member.log && covers(log, member.log)) return false;
  const auto number = number_of(last_epoch(log));
  if (log == member.log && number == member.number && stage == member.stage && !was_retired) {
    return false;
  }
  member.log = log;
  member.number = number;
  member.stage = stage;
  member.bad_disk = true;
  member.dissolving = {};  // That command has the folder open.
  if (log == 0) member.stored_vouch = false;
  restart(i);
  if (log == 0 && rules().new_seat) stop_voter(state_, i);
  if (member.voter.value.epoch != 0) {  // Only without `discard_voter`.
    member.voter.value = {first_epoch(0), everyone};
    member.voter.freshness = 0;
  }
  return true;
}

// etcd comes back as a cluster of one, and the member writes the register as it last saw it.
bool Cluster::found_etcd_alone(int i) {
  const Register last = state_.at[i].voter.value;
  if (rules().never_found_alone || last.epoch == 0) return false;
  found_voter(state_, i, true);
  write(state_, {i, i}, last, true);
  return true;
}

bool Cluster::leave_needlessly(int i) {
  if (rules().keep_voter || state_.at[i].voter.mates == 0) return false;
  stop_voter(state_, i);
  state_.at[i].left_needlessly = true;
  return true;
}

}  // namespace failover
