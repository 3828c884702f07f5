#pragma once
#include "bench/run/stage.hpp"

namespace strake::bench {

// The model of `yard` or `share` in Strake. Each client has its own Database. The targets that the
// result opens, here or in processes forked later, share one reading of the model's ids.
[[nodiscard]] OpenTarget vessel_opener(Model model);

}  // namespace strake::bench
