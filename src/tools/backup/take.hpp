#pragma once
#include "backup/format.hpp"
#include "engine/client.hpp"

namespace strake::backup {

struct Taken {
  Manifest manifest;
  std::vector<UnsavedRevision> left_out;
  // Why the server could not be told that the backup had finished. It is whole all the same.
  std::optional<std::string> unreported;
  std::vector<std::string> gaps_in_trail{};
};

// Copies one committed state of a running server to a new or empty folder, as a view that scans
// every page. It outlives a lost connection or snapshot. It needs an administrator's connection,
// and leaves nothing behind if it throws.
// All is read through `source`, which may prefer a standby. `primary` is only told of the backup,
// for its archive, and may be the same.
Taken take(client::Client& primary, client::Client& source,
           const std::filesystem::path& destination, const OnProgress& progress);

}  // namespace strake::backup
