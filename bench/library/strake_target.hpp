#pragma once
#include "bench/work/target.hpp"

namespace strake::bench {

// Strake, through its public library. Each client has its own Database.
[[nodiscard]] std::unique_ptr<Target> open_strake(const std::string& url);

}  // namespace strake::bench
