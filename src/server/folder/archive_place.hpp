#pragma once
#include <filesystem>
#include <optional>

namespace strake {

// Where a database archives its history. The database's own folder remembers it, since a disk that
// is not mounted looks just like one that is new. Calls throw Error.
class ArchivePlace {
 public:
  ArchivePlace(std::filesystem::path database, const std::filesystem::path& archive,
               std::uint64_t history);

  [[nodiscard]] const std::filesystem::path& archive() const { return archive_; }
  // Whether this history has been archived, here or elsewhere.
  [[nodiscard]] bool archived_before() const;
  // Makes the history's folder, unless its absence suggests that a disk is not mounted.
  void prepare() const;
  // For when the archive has been written.
  void remember();

 private:
  [[nodiscard]] std::filesystem::path remembered() const;

  std::filesystem::path database_;
  std::filesystem::path archive_;
  std::filesystem::path folder_;
  bool written_ = false;
  bool noted_ = false;
};

// The folder, within an archive, to which the database last archived a history. It may be away.
[[nodiscard]] std::optional<std::filesystem::path> last_archived_to(
    const std::filesystem::path& database);
// For a database whose history is no longer that one.
void forget_archive(const std::filesystem::path& database);

// A folder at or above `path` that the table `wanted` mounts and the table `mounted` does not.
[[nodiscard]] std::optional<std::filesystem::path> missing_mount(
    const std::filesystem::path& path, const std::filesystem::path& wanted = "/etc/fstab",
    const std::filesystem::path& mounted = "/proc/self/mounts");

}  // namespace strake
