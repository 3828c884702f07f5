#include "voters.hpp"

namespace failover {
namespace {

// A voter that has gone back has a freshness of zero.
constexpr std::uint8_t lagging = 1;
constexpr std::uint8_t committed = 2;
constexpr std::uint8_t uncommitted = 3;

void commit(State& state, Quorum quorum, Register value) {
  for (int i = 0; i < members; ++i) {
    if (!has(state.at[quorum.leader].voter.mates, i)) continue;
    Voter& voter = state.at[i].voter;
    if (i == quorum.leader || i == quorum.follower || !state.lagging_voters) voter.value = value;
    voter.freshness = voter.value == value ? committed : lagging;
  }
}

}  // namespace

std::optional<Register> read(State& state, Quorum quorum) {
  const Voter& leader = state.at[quorum.leader].voter;
  const Voter& follower = state.at[quorum.follower].voter;
  if (!has(leader.mates, quorum.follower) || leader.sole != (quorum.leader == quorum.follower) ||
      leader.freshness < follower.freshness || leader.value.epoch == 0) {
    return std::nullopt;
  }
  commit(state, quorum, leader.value);
  return leader.value;
}

void write(State& state, Quorum quorum, Register value, bool whole) {
  if (whole) return commit(state, quorum, value);
  Voter& leader = state.at[quorum.leader].voter;
  leader.value = value;
  leader.freshness = uncommitted;
}

void stop_voter(State& state, int member) {
  state.at[member].voter = {};
  for (Member& other : state.at) other.voter.mates &= ~bit(member);
}

void seat_voter(State& state, int member, int mate) {
  stop_voter(state, member);
  state.at[member].voter = state.at[mate].voter;
  const Set mates = state.at[mate].voter.mates | bit(member);
  for (int i = 0; i < members; ++i) {
    if (!has(mates, i)) continue;
    state.at[i].voter.mates = mates;
    state.at[i].voter.sole = false;
  }
}

void found_voter(State& state, int member, bool sole) {
  stop_voter(state, member);
  state.at[member].voter = {.mates = static_cast<Set>(bit(member)), .sole = sole};
}

}  // namespace failover
