#pragma once
#include "core/peer.hpp"
#include "core/transaction.hpp"
#include "store/store.hpp"

namespace strake::core {

[[nodiscard]] bool changes_revisions(const Transaction& transaction);

// Why a transaction that changes `revisions_page` may not enter the log. `revisions` must have all
// that earlier ones did.
[[nodiscard]] std::optional<Failure> revision_refusal(const Transaction& transaction,
                                                      const Peer& peer,
                                                      const RevisionList& revisions);

}  // namespace strake::core
