#pragma once
#include "core/exchange.hpp"

// Has updates take turns at contested objects, and tells ContestedObjects what they then do.
namespace strake::core {

// Those of a request's objects that the transaction should lock for writing as it reads them.
[[nodiscard]] ObjectSet to_lock_for_writing(const Exchange& exchange, Transaction& transaction,
                                            const protocol::PageRequest& request, bool for_update);

// Updates that keep losing their writes in one neighbourhood run one at a time. A crowd that reads
// many objects and writes a few would otherwise deadlock in ever new ways, and do less the larger
// it grew.
void queue_rerun(Parts& core, Transaction& transaction, ObjectId last_loss, Time now);

// Has a rerun lock all that its last attempt used, before any of its requests is answered.
void reserve(const Exchange& exchange, Transaction& transaction,
             std::vector<protocol::Reserved> reserved);

// For an update whose commit has come. A write lock that was a wrong guess must hold up nobody.
void give_up_unused_writes(Parts& core, Transaction& transaction);

// The transaction's client has asked to commit it, or has given it up.
void learn_from_end(Parts& core, const Transaction& transaction, Time now);

}  // namespace strake::core
