#pragma once
#include "protocol/requests.hpp"

namespace strake::core {

// Whether a session that only reads may ask this. A standby can answer all that it may.
[[nodiscard]] bool is_for_readers(const protocol::Request& request);

}  // namespace strake::core
