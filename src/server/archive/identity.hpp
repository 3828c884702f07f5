#pragma once
#include <filesystem>

#include "store/disk/directory.hpp"

// An archive is known by a random number, which the database's log and the archive's folder both
// have. The folder has it in the name of an empty file, which needs no room and cannot rot. Calls
// throw DiskError.
namespace strake {

// Where one process looks for a database's archive.
struct ArchivePlace {
  std::filesystem::path path;   // Absolute.
  std::uint64_t identity = 0;   // Zero until the log has it. Any history's folder then stands in.
  std::filesystem::path usual;  // Where the database has had it. Empty for a new archive.

  [[nodiscard]] bool is_new() const { return usual.empty(); }
};

// Whatever their slashes and dots. It follows no link, as a link to an empty disk is the same path.
[[nodiscard]] bool is_same_path(const std::filesystem::path& one,
                                const std::filesystem::path& other);

[[nodiscard]] bool has_identity(const Directory& archive, std::uint64_t identity);
// Gives the archive `random`, unless it has an identity. Several databases may share one.
[[nodiscard]] std::uint64_t claim_identity(const Directory& archive, std::uint64_t random);

// Never gives a folder that is not the archive, such as an empty mount point.
[[nodiscard]] Directory open_archive(const ArchivePlace& place);
// Likewise, and it must still have the folder of a history that has given it files.
void require_history(const Directory& archive, std::uint64_t history);
// Whether waiting is in vain: the path has another archive, or the right one is at its usual path.
[[nodiscard]] bool is_another_archive(const ArchivePlace& place);

}  // namespace strake
