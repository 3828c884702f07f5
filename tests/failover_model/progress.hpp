#pragma once
#include "cluster.hpp"

namespace failover {

// How service resumes once the faults end, with all members up or with one dead for good.
enum class Outcome : std::uint8_t {
  unaided,
  vouch,          // A survivor had not recovered from its own start when the other died.
  wait_or_force,  // And a survivor's disk is old or empty, so nobody can vouch.
  not_promised,   // The cluster is still growing, and too few survive. It takes `force`.
  stall,          // None of these: a breach.
};

// Runs one fair schedule among the members that are `alive`, past the search's bounds.
Outcome resume(const Cluster& cluster, Set alive);

}  // namespace failover
