#pragma once
#include "core/transactions/transaction.hpp"

namespace strake::core {

// The trail::Note that goes into the log with the commit.
[[nodiscard]] Buffer encoded_note(const Transaction& transaction, const protocol::Commit& commit);

}  // namespace strake::core
