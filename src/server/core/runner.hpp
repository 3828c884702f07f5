#pragma once
#include "core/parts.hpp"

namespace strake::core {

// Answers an update's fetch, which has its locks after a wait of this long.
void answer_locked(Parts& core, const Transaction& transaction, MessageNumber request,
                   protocol::Fetch&& fetch, std::vector<PageId> denied, Duration waited);

// Lists a file's pages in a state that is, or was, visible. A large file's list is made outside the
// core.
void answer_with_pages(Parts& core, Requester requester, FileId file, CommitNumber state);

// Takes a transaction through its steps and its commit, until it must wait. It may be destroyed.
void run_transaction(Parts& core, Transaction& transaction, Time now);

// Runs every transaction that can go on, until none can.
void run_transactions(Parts& core, Time now);

}  // namespace strake::core
