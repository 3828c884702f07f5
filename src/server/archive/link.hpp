#pragma once
#include <filesystem>
#include <optional>

#include "store/disk/directory.hpp"

// A file in a database's folder tells commands where its archive is, so that a change of the
// accounts or keys gets there though the server is stopped, and may never start on that disk again.
// Calls throw DiskError.
namespace strake {

inline constexpr const char* archive_link_file = "archive-link";

struct ArchiveLink {
  std::filesystem::path archive;  // Empty if it is unknown.
  bool reached = false;           // It has files of the database's history.
  bool is_own = false;            // The link was not copied from another folder.
};

// A blank one if it is missing or cannot be read.
[[nodiscard]] ArchiveLink read_link(const Directory& database);
// Tells commands which of the archive's folders the database has.
void link_archive(const Directory& database, const std::filesystem::path& folder);
// Tells them that it has an archive which has yet to be reached.
void link_unreached_archive(const Directory& database, const std::filesystem::path& archive);
// Likewise, unless they know of `folder` or, with none given, of any.
void expect_archive(const Directory& database, const std::optional<std::filesystem::path>& folder);
// Reads the link, only to find a bad sector.
void check_link(const Directory& database);

[[nodiscard]] std::filesystem::path link_path(const Directory& database);
// Whether the database has an archive, reached or not.
[[nodiscard]] bool has_archive(const Directory& database);
// Then the archive that a command may write to. It refuses for a copy of a database.
[[nodiscard]] std::filesystem::path linked_archive(const Directory& database);

}  // namespace strake
