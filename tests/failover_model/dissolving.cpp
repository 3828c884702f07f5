// The steps of `strake cluster dissolve`, which makes a single server of the primary. The command
// may pause between any two of them.
#include <algorithm>

#include "cluster.hpp"

namespace failover {

bool Cluster::begin_dissolving(int i) {
  Member& primary = state_.at[i];
  const auto durable = [&](Log log) { return is_durable(primary, log); };
  if (primary.role != Role::primary || std::ranges::none_of(primary.acks, durable)) return false;
  primary.dissolving = {.epoch = primary.epoch};
  return true;
}

// A process that has only just started knows of no epoch, whatever the last one acknowledged.
bool Cluster::stops_in(int i, Epoch epoch) {
  const Epoch known = state_.at[i].epoch;
  return epoch != 0 && takes_part(i) && (rules().same_epoch ? known == epoch : known <= epoch) &&
         restart(i);
}

bool Cluster::retire_survivor(int i) {
  Dissolving& command = state_.at[i].dissolving;
  const auto has_joined = [](const Member& member) { return member.stage > Stage::discarded; };
  command.witnessed |= std::ranges::count_if(state_.at, has_joined) == 1;
  if (!stops_in(i, command.epoch)) return false;
  command.stopped = true;
  state_.at[i].retired = rules().survivor_stays_down;
  return true;
}

bool Cluster::retire_standby(int i, int survivor) {
  Dissolving& command = state_.at[survivor].dissolving;
  if ((rules().survivor_first && !command.stopped) || !stops_in(i, command.epoch)) return false;
  command.witnessed = state_.at[i].retired = true;
  return true;
}

bool Cluster::serve_singly(int i) {
  Member& survivor = state_.at[i];
  if (!survivor.dissolving.stopped || !survivor.dissolving.witnessed) return false;
  survivor.dissolving = {};
  survivor.retired = true;
  state_.forked |= !covers(survivor.log, state_.acknowledged);
  state_.acknowledged = survivor.log | single_servers_record;
  return restart(i);
}

bool Cluster::give_up_dissolving(int i) {
  if (state_.at[i].dissolving.epoch == 0 || covers(state_.acknowledged, single_servers_record)) {
    return false;
  }
  for (Member& member : state_.at) {
    member.retired = false;
    member.dissolving = {};
  }
  return true;
}

}  // namespace failover
