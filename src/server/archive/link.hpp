#pragma once
#include <filesystem>
#include <optional>

#include "store/directory.hpp"

// A file in a database's folder tells commands where its archive is, so that a change of the
// accounts or keys gets there though the server is stopped, and may never start on that disk again.
// Calls throw DiskError.
namespace strake {

// Tells commands which of the archive's folders the database has, or that it has none.
void link_archive(const Directory& database, const std::optional<std::filesystem::path>& folder);
// Tells them that it has an archive which has yet to be reached, unless they know of `folder` or,
// with none given, of any.
void expect_archive(const Directory& database, const std::optional<std::filesystem::path>& folder);
// Reads the link, only to find a bad sector.
void check_link(const Directory& database);

[[nodiscard]] std::filesystem::path link_path(const Directory& database);
// Whether the database has an archive, reached or not.
[[nodiscard]] bool has_archive(const Directory& database);
// Then the archive that a command may write to. It refuses for a copy of a database.
[[nodiscard]] std::filesystem::path linked_archive(const Directory& database);

}  // namespace strake
