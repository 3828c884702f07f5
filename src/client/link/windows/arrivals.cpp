#include "link/arrivals.hpp"

namespace strake::net {

// Windows does not date packets, so bytes count from when they are read. No lease rests on that.
Arrivals arrivals_at(int /*socket*/) { return {LeaseClock::now()}; }

}  // namespace strake::net
