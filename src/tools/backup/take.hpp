#pragma once
#include "backup/format.hpp"
#include "engine/client.hpp"

namespace strake::backup {

// Copies one committed state of a running server to a new or empty folder, as a view that scans
// every page. It outlives a lost connection or snapshot. It needs an administrator's connection,
// and leaves nothing behind if it throws.
Manifest take(client::Client& client, const std::filesystem::path& destination,
              const OnProgress& progress);

}  // namespace strake::backup
