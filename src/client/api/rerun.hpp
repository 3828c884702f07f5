#pragma once
#include <strake/database.hpp>

#include "api/attempt.hpp"

// The loops behind Database::view and Database::update, whose comments are their contract.
namespace strake::api {

using Body = std::function<void(const std::shared_ptr<Attempt>&)>;

void run_view(const std::shared_ptr<client::Client>& client, const Body& body,
              const std::optional<protocol::SnapshotName>& shared = {});
CommitNumber run_update(const std::shared_ptr<client::Client>& client, const Body& body,
                        UpdateOptions options);

}  // namespace strake::api
