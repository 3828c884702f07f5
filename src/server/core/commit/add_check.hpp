#pragma once
#include "core/allocation/space_map.hpp"
#include "core/transactions/transaction.hpp"
#include "store/store.hpp"

namespace strake::core {

// Refuses an add to an id that no user's object has ever had. Clients do not look at every one.
[[nodiscard]] std::optional<Failure> refusal_of_stray_adds(const PageRedo& redo,
                                                           const SpaceMap& space);

// Why one of the transaction's adds would miss its object. It must have its X locks: then only
// other adds can come between the newest forced state and its commit, and those change no object's
// size. The store must just have found its pages readable.
[[nodiscard]] std::optional<Failure> refusal_of_adds(const Transaction& transaction, Store& store);

}  // namespace strake::core
