#pragma once
#include "core/exchange.hpp"

namespace strake::core {

// Takes in one message: its lease renewal, its disclosure, its answers and then its request.
// Throws Violation.
void dispatch(Parts& core, Session& session, MessageNumber number, protocol::ClientMessage& message,
              Time now);

}  // namespace strake::core
