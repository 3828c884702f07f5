#pragma once
#include <string>
#include <vector>

#include "progress.hpp"

namespace failover {

struct Result {
  std::uint64_t states = 0;
  std::string breach;              // Empty if there is none.
  std::vector<std::string> trace;  // A shortest way to it.
  // How often service resumed in each way, by Outcome: with all up, and with one dead.
  std::array<std::array<std::uint64_t, 5>, 2> outcomes{};
};

// Visits every state within the bounds, breadth first, until one is a breach.
Result search(const Options& options);

}  // namespace failover
