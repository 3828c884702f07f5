#pragma once
#include <filesystem>
#include <set>

#include "store/disk/directory.hpp"

// A file in a database's folder says where this machine last found the archive, for commands, which
// have no settings. Calls throw DiskError.
namespace strake {

inline constexpr const char* archive_link_file = "archive-link";
inline constexpr const char* unmarked_archives_file = "archives-to-mark";

struct ArchiveLink {
  std::filesystem::path archive;    // Empty if it is unknown.
  bool is_own = false;              // The link was not copied from another folder.
  std::filesystem::path unreached;  // Where an earlier format was told of one that it never used.
};

// A blank one if it is missing or cannot be read.
[[nodiscard]] ArchiveLink read_link(const Directory& database);
// `folder` is the history's, in the archive.
void link_archive(const Directory& database, const std::filesystem::path& folder);
// Reads the link, only to find a bad sector.
void check_link(const Directory& database);
// Throws unless a command may write to the archive, which it may not for a copy of a database.
void require_own_link(const Directory& database);

// An operator's word that no start or commit need wait, and its end. Both work on a full disk.
void skip_archive(const Directory& database);
void end_skip(const Directory& database);
[[nodiscard]] bool is_archive_skipped(const Directory& database);

// Those that the database has left, or is about to, and that may not know it.
[[nodiscard]] std::set<std::filesystem::path> unmarked_archives(const Directory& database);
void list_as_unmarked(const Directory& database, const std::filesystem::path& archive, bool listed);

}  // namespace strake
