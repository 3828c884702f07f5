#pragma once
#include "backup/format.hpp"

namespace strake::backup {

// Reads all of a backup, an archive or a stopped database, changing nothing, and says what it
// holds. Throws Corrupt, naming the file and the place; WrongFolder; or FolderInUse.
[[nodiscard]] std::string verify(const std::filesystem::path& path, const OnProgress& progress);

}  // namespace strake::backup
