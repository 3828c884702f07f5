#pragma once
#include <strake/database.hpp>

#include "api/attempt.hpp"

// The loops behind Database::view and Database::update, whose comments are their contract.
namespace strake::api {

using Body = std::function<void(const std::shared_ptr<Attempt>&)>;

// What an update throws when the doubt of another commit leaves its function. It is no
// OutcomeUnknown, since no verdict on one id is true of both: the update's own would hide what the
// inner one saved, and the inner one's would pass for the update's.
[[nodiscard]] Misuse doubt_within(const TransactionId& inner);

// The id of the last commit that run_update() has made on this thread.
[[nodiscard]] TransactionId last_committed();

void run_view(const std::shared_ptr<client::Client>& client, const Body& body,
              const std::optional<protocol::SnapshotName>& shared = {});
std::optional<CommitNumber> run_update(const std::shared_ptr<client::Client>& client,
                                       const Body& body, UpdateOptions options);

}  // namespace strake::api
