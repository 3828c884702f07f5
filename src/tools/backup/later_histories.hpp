#pragma once
#include "backup/format.hpp"

namespace strake::backup {

// Databases may share an archive. Says whether two sets of credentials are of the same one.
[[nodiscard]] bool are_related(const protocol::Credentials& one,
                               const protocol::Credentials& other);

// A restore or an adoption carries a database on under another history. Gives a warning for each in
// the archive that has commits which this backup cannot be carried to.
[[nodiscard]] std::vector<std::string> later_histories(const std::filesystem::path& archive,
                                                       const Manifest& backup);

}  // namespace strake::backup
