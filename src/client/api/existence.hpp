#pragma once
#include "engine/client.hpp"

namespace strake::api {

// Looks in a view of its own. Throws NotFound unless all are a user's, and exist.
void require_all(const std::shared_ptr<client::Client>& client, std::span<const ObjectId> objects,
                 std::span<const FileId> files);

}  // namespace strake::api
