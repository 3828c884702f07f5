#pragma once
#include <optional>

#include "state.hpp"

// etcd, as far as its quorums go. Each request elects a leader among two voters, with the fresher
// of their values. So a write that reached one voter is kept or lost by the next quorum, and a
// voter that has gone back can lose a write that had succeeded.
namespace failover {

// The two are the same only in a cluster of one seat.
struct Quorum {
  int leader = 0;
  int follower = 0;
};

// A linearizable read. Nothing if these are no quorum, or the key is absent.
std::optional<Register> read(State& state, Quorum quorum);
// Follows a read by the same quorum. Unless `whole`, it reaches the leader alone, and has no reply.
void write(State& state, Quorum quorum, Register value, bool whole);

void stop_voter(State& state, int member);
// Starts the member's voter in the cluster of `mate`, with a copy of its data.
void seat_voter(State& state, int member, int mate);
// Starts it as the first of a new cluster.
void found_voter(State& state, int member, bool sole);

}  // namespace failover
