#pragma once
#include "sim/seeds/crew.hpp"

namespace strake::sim {

// Starts a process that uses up an extent of chunks with each commit, for as long as the crew has
// work. The crew alone would take minutes to come to a new one.
void start_quarry(World& world, const Crew& crew);

}  // namespace strake::sim
