#pragma once
#include <strake/database.hpp>

#include "api/attempt.hpp"

// The loops behind Database::view and Database::update, whose comments are their contract.
namespace strake::api {

using Body = std::function<void(const std::shared_ptr<Attempt>&)>;

// What an update throws when the doubt of another commit leaves its function. The caller will ask
// about the id to learn whether the update was saved, so that is the update's own.
[[nodiscard]] OutcomeUnknown doubt_within(const TransactionId& update, const TransactionId& inner);

void run_view(const std::shared_ptr<client::Client>& client, const Body& body,
              const std::optional<protocol::SnapshotName>& shared = {});
std::optional<CommitNumber> run_update(const std::shared_ptr<client::Client>& client,
                                       const Body& body, UpdateOptions options);

}  // namespace strake::api
