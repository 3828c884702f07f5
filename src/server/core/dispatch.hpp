#pragma once
#include <functional>

#include "core/exchange.hpp"

namespace strake::core {

// Makes room for what a session holds. It may abort any transaction, and end any session.
using Weigh = std::function<void(Session&, Time)>;

// Takes in one message: its disclosure, its answers and then its request.
// Throws Violation.
void dispatch(Parts& core, Session& session, MessageNumber number, protocol::ClientMessage& message,
              Time now, const Weigh& weigh);

}  // namespace strake::core
