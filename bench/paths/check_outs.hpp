#pragma once
#include "bench/paths/lab.hpp"

namespace strake::bench {

// Times check-outs and adds, near and far, and commits beside them.
void time_check_outs(Lab& lab);

}  // namespace strake::bench
