#pragma once
#include "core/exchange.hpp"

namespace strake::core {

// Acts on what the client has done since its last message, but for its views and evictions.
//
// If the message is the whole commit of a transaction, that one's reads are checked but returned
// unlocked: the caller locks them if the commit has to wait. Throws Violation.
[[nodiscard]] std::vector<protocol::PageObjects> take_in_disclosure(
    const Exchange& exchange, protocol::ClientMessage& message);

}  // namespace strake::core
