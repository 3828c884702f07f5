#pragma once
#include <span>

#include "bench/run/stage.hpp"

namespace strake::bench {

// The life of a client process: fills the clients' caches, waits for the start, and follows their
// schedules, one thread each.
void run_crew(Stage& stage, std::span<const ClientNumber> clients);

}  // namespace strake::bench
