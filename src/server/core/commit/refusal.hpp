#pragma once
#include "core/allocation/space_map.hpp"
#include "core/claims/claim_table.hpp"
#include "core/transactions/transaction.hpp"

namespace strake::core {

// Why the writer may not add `part` to its transaction's redo. S2: all that could keep redo from
// applying is checked before the log.
[[nodiscard]] std::optional<Failure> refusal_of_part(const Session& writer,
                                                     const Transaction& transaction,
                                                     const Redo& part, const SpaceMap& space,
                                                     const ClaimTable& claims, const Store& store);

// A claim or check-out that keeps the writer from one of the objects that `part` changes.
[[nodiscard]] std::optional<Failure> claim_against(const Redo& part, const Session& writer,
                                                   const ClaimTable& claims);

}  // namespace strake::core
