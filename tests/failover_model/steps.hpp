#pragma once
#include <functional>
#include <string>
#include <vector>

#include "cluster.hpp"

namespace failover {

struct Step {
  std::string text;
  std::function<bool(Cluster&)> take;
};

// Every step of Cluster, with every choice of arguments within the bounds.
std::vector<Step> all_steps(const Options& options);

}  // namespace failover
