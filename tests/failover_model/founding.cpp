// The steps of Cluster that found a new etcd cluster, when the old one cannot go on.
#include <algorithm>

#include "cluster.hpp"

namespace failover {

// The operator is truthful: nobody vouches for a disk that was put back.
bool Cluster::may_found(int i, int number, bool vouched) const {
  const Member& member = state_.at[i];
  return has_records_left() && takes_part(i) && member.epoch == 0 && member.voter.mates == 0 &&
         number > member.number && (!vouched || !member.bad_disk || member.stored_vouch);
}

bool Cluster::stop_alone(int i) {
  Member& member = state_.at[i];
  if (member.role != Role::primary || member.stage != Stage::alone) return false;
  member.grant = member.log;
  return restart(i);
}

// A start shows in its first step, which learns an epoch or enters a founding.
void Cluster::use_up_grant(int i) {
  if (rules().grant_once) state_.at[i].grant = 0;
}

void Cluster::enter_founding(int i, int founder, int number) {
  Member& member = state_.at[i];
  Member& leader = state_.at[founder];
  use_up_grant(i);
  member.number = number;
  member.stored_vouch = leader.vouched && !rules().vouch_in_memory;
  leader.agreed |= bit(i);
  leader.best_stage = std::max(leader.best_stage, member.stage);
}

bool Cluster::may_found_alone(const Member& founder, bool vouched) const {
  const bool alone = founder.stage == Stage::alone;
  if (vouched) return alone || !rules().vouch_for_two;
  const bool granted =
      founder.grant != 0 && (founder.grant == founder.log || !rules().grant_names_log);
  return founder.stage == Stage::unstarted || (alone && (granted || !rules().alone_waits));
}

bool Cluster::propose(int i, int number, Set invited, bool vouched) {
  Member& founder = state_.at[i];
  if (!has(invited, i) || !may_found(i, number, vouched)) return false;
  if (count(invited) == 1) {
    if (!may_found_alone(founder, vouched)) return false;
  } else if (invited != everyone && !vouched && rules().all_accept) {
    return false;
  }
  founder.role = Role::founder;
  founder.in_sync = invited;
  founder.vouched = vouched;
  founder.confirmed = bit(i);
  found_voter(state_, i, count(invited) == 1);
  enter_founding(i, i, number);
  return open_if_ready(i);
}

bool Cluster::accept(int i, int founder) {
  const Member& leader = state_.at[founder];
  if (leader.role != Role::founder || !has(leader.in_sync & ~leader.agreed, i) ||
      !may_found(i, leader.number, leader.vouched) ||
      (rules().best_log && has_better_log(i, founder))) {
    return false;
  }
  share_stage(i, founder);
  seat_voter(state_, i, founder);
  enter_founding(i, founder, leader.number);
  return open_if_ready(founder);
}

bool Cluster::confirm(int i, int founder) {
  Member& leader = state_.at[founder];
  if (leader.role != Role::founder || leader.agreed != leader.in_sync ||
      !has(leader.voter.mates, i) || state_.at[i].epoch != 0) {
    return false;
  }
  leader.confirmed |= bit(i);
  return open_if_ready(founder);
}

// The founder creates the register, and leads.
bool Cluster::open_if_ready(int founder) {
  Member& leader = state_.at[founder];
  if ((rules().confirm ? leader.confirmed : leader.agreed) != leader.in_sync) return true;
  const Stage least = leader.vouched ? Stage::first : Stage::formed;
  if (!leader.voter.sole && rules().formed && leader.best_stage < least) return false;
  const Set others = leader.voter.mates & ~bit(founder);
  if (others == 0 && !leader.voter.sole) return false;
  leader.epoch = first_epoch(leader.number);
  const Quorum quorum{founder, others == 0 ? founder : std::countr_zero(others)};
  write(state_, quorum, {leader.epoch, leader.in_sync}, true);
  return lead(founder);
}

}  // namespace failover
