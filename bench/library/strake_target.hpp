#pragma once
#include "bench/run/stage.hpp"

namespace strake::bench {

// Strake, through its public library. Each client has its own Database. The targets that the result
// opens, here or in processes forked later, share one reading of the model's ids.
[[nodiscard]] OpenTarget strake_opener();

}  // namespace strake::bench
