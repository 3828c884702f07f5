#pragma once
#include "core/exchange.hpp"

// Every message of a limited account passes here before the rest of the core sees it. That leaves
// nothing in it that takes a lock or changes anything beyond the account's grants.
namespace strake::core {

// These three drop what would lock pages that the account has no right to. The first drops only
// guesses. A correct client has read no such page, and learns at its commit that it may not write
// one. The last gives the pages whose locks it dropped, sorted.
void screen_begin(const Rights& rights, protocol::Begin& begin);
void screen_progress(Transaction& update, protocol::Progress& progress);
[[nodiscard]] std::vector<PageId> screen_fetch(Transaction& update, protocol::Fetch& fetch);

// Says whether the request may go on. If not it has been answered, and a commit has aborted. A kind
// of request that is not listed there is denied.
[[nodiscard]] bool screen_request(const Exchange& exchange, const protocol::Request& request);

}  // namespace strake::core
