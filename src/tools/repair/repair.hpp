#pragma once
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "store/store.hpp"

// Mends the damaged pages of a stopped database. It may be interrupted, and run again.
namespace strake::repair {

struct Options {
  std::filesystem::path folder;
  std::optional<std::filesystem::path> backup;
  std::optional<std::filesystem::path> archive;
  bool give_up = false;  // Whatever the backup and archive do not mend.
  bool quick = false;    // Only the pages already known to be damaged.
};

struct Report {
  std::size_t mended = 0;
  std::size_t lost = 0;     // Pages that are still damaged, or have been given up.
  CommitNumber needed = 0;  // A backup and archive that reach this commit would mend those.
  std::optional<std::string> archive_trouble;
  std::vector<std::string> losses;  // In users' terms, and with users' text in them.
};

// Throws FolderInUse, WrongFolder, Corrupt, DiskError or StorageFull.
[[nodiscard]] Report repair(const Options& options, const OnProgress& progress);

}  // namespace strake::repair
