#pragma once
#include "core/exchange.hpp"

namespace strake::core {

// Answers a request that reads revisions. Throws Violation.
void answer(const Exchange& exchange, const protocol::RevisionRequest& request);

}  // namespace strake::core
