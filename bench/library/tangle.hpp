#pragma once
#include "bench/library/vessel_connection.hpp"

// The model of `tangle` adds chains. Each link is stored beside a different run, among the crews'
// homes, and has the plain id of the next. A client knows only where each chain begins.
namespace strake::bench {

// It is in no chain yet.
[[nodiscard]] ObjectId create_link(Transaction& transaction, FileId file);
// Deals the links out at random.
void join_chains(const Loading& loading, std::span<const ObjectId> links);

[[nodiscard]] std::unique_ptr<Connection> connect_tangle(const std::string& url,
                                                         const SharedVessel::Ids& vessel,
                                                         Ledger& ledger);

}  // namespace strake::bench
