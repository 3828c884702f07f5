#pragma once
#include <optional>

#include "archive/succession.hpp"

namespace strake {

// What a database remembers of its archive, in its own folder: an archive that is empty, or has
// lost files, cannot say so itself. Calls throw DiskError.
struct ArchiveState {
  static constexpr const char* file_name = "archive-state";

  std::uint64_t history = 0;
  // Of the archive that has been given files: an earlier history's, while there is no newest file.
  // Earlier formats have a hash of its path.
  std::optional<std::uint64_t> identity;
  // The commit of the newest backup or, until one finishes, the one before the first file.
  std::optional<CommitNumber> needed_from;
  std::optional<CommitNumber> newest_file;  // No folder has a later one.
  std::uint64_t revision = 0;               // The highest that the accounts have had.
  // No backup has finished since the archive began. Release 0.2 did not record that, and what it
  // wrote reads as false.
  bool lacks_backup = false;
  // One that release 0.3 found to have begun since this history's newest backup.
  std::optional<std::uint64_t> later_history;

  bool operator==(const ArchiveState&) const = default;
  // Whether that archive was given files of this history.
  [[nodiscard]] bool has_had_files() const { return identity && newest_file; }

  // Of a history that has yet to be archived or backed up.
  [[nodiscard]] static ArchiveState blank(std::uint64_t history) {
    return {.history = history, .lacks_backup = true};
  }
  // If the database has none for this history, one that has only the identity. If one block is bad
  // it takes the other, which has the same unless a write was cut short. Throws Corrupt.
  [[nodiscard]] static ArchiveState read(const Directory& database, std::uint64_t history);
  void write(const Directory& database) const;
  // Reads both blocks, only to find damage. Throws Corrupt.
  static void check(const Directory& database);
  // Whether a server of this release has recorded an archive, of any history.
  [[nodiscard]] static bool is_in(const Directory& database);
  // Of any history, or of none if it cannot be read.
  [[nodiscard]] static ArchiveState whatever_in(const Directory& database);
  // Zero if there is no state, or it cannot be read.
  [[nodiscard]] static std::uint64_t revision_in(const Directory& database);
};

// Releases before 0.3 did not record whether there was a backup. Says whether they began the
// history's `folder`, and neither it nor `needed_from` shows one.
[[nodiscard]] bool shows_no_backup(const Directory& folder, std::uint64_t history,
                                   CommitNumber needed_from);

}  // namespace strake
