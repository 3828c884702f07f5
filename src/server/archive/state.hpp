#pragma once
#include <optional>

#include "store/directory.hpp"

namespace strake {

// What a database remembers of its archive, in its own folder: an archive that is empty, or has
// lost files, cannot say so itself. Calls throw DiskError.
struct ArchiveState {
  std::uint64_t history = 0;
  std::optional<std::uint64_t> place;  // Of the folder that has been given files.
  // The commit of the newest backup or, until one finishes, the one before the first file.
  std::optional<CommitNumber> needed_from;
  std::optional<CommitNumber> newest_file;  // No folder has a later one.
  std::uint64_t revision = 0;               // The highest that the accounts have had.
  // No backup has finished since the archive began. Release 0.2 did not record that, and what it
  // wrote reads as false.
  bool lacks_backup = false;
  // One that began while this history was not served, and since its newest backup.
  std::optional<std::uint64_t> later_history;

  bool operator==(const ArchiveState&) const = default;

  // Of a history that has yet to be archived or backed up.
  [[nodiscard]] static ArchiveState blank(std::uint64_t history) {
    return {.history = history, .lacks_backup = true};
  }
  // A blank one if the database has none for this history. If one block is bad it takes the other,
  // which has the same unless a write was cut short. Throws Corrupt.
  [[nodiscard]] static ArchiveState read(const Directory& database, std::uint64_t history);
  void write(const Directory& database) const;
  // Reads both blocks, only to find damage. Throws Corrupt.
  static void check(const Directory& database);
  // Whether a server of this release has recorded an archive, of any history.
  [[nodiscard]] static bool is_in(const Directory& database);
  // Zero if there is no state, or it cannot be read.
  [[nodiscard]] static std::uint64_t revision_in(const Directory& database);
  // Follows no link, as a link to an empty disk is the same place.
  [[nodiscard]] static std::uint64_t place_of(const std::filesystem::path& archive);
};

}  // namespace strake
