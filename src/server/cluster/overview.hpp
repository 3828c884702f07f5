#pragma once
#include "cluster/leadership.hpp"

namespace strake::cluster {

// Puts what a member knows into words for an operator. `leadership` is null unless it leads.
[[nodiscard]] Status overview(const Parts& parts, const Report& self, const Leadership* leadership,
                              Time now);

}  // namespace strake::cluster
