#include "archive/state.hpp"

#include <sstream>

#include <fmt/core.h>
#include <strake/text.hpp>

#include "files/slot_file.hpp"
#include "store/disk/fingerprint.hpp"

namespace strake {
namespace {

std::optional<ArchiveState> readable_state(const Directory& database) {
  bool unreadable = false;
  return SlotFile::read<ArchiveState>(database, ArchiveState::file_name, &unreadable);
}

}  // namespace

ArchiveState ArchiveState::read(const Directory& database, std::uint64_t history) {
  const auto state = readable_state(database);
  if (state && state->history == history) return *state;
  ArchiveState fresh = blank(history);
  if (state) fresh.place = state->place;
  return fresh;
}

void ArchiveState::write(const Directory& database) const {
  SlotFile::replace_if_unreadable(database, file_name, encode(*this));
  SlotFile file(database, file_name, encode(*this));
  for (int block = 0; block < 2; ++block) {  // So that a reader needs only one of them.
    file.write(encode(*this));
    file.force();
  }
}

void ArchiveState::check(const Directory& database) {
  std::ignore = SlotFile::read<ArchiveState>(database, file_name);
}

bool ArchiveState::is_in(const Directory& database) { return database.contains(file_name); }

ArchiveState ArchiveState::whatever_in(const Directory& database) {
  try {
    return readable_state(database).value_or(ArchiveState{});
  } catch (const Error&) {
    return {};
  }
}

std::uint64_t ArchiveState::revision_in(const Directory& database) {
  return whatever_in(database).revision;
}

std::uint64_t ArchiveState::place_of(const std::filesystem::path& archive) {
  const std::string path = (std::filesystem::absolute(archive) / "").lexically_normal();
  return storage::checksum(bytes_of(path), 0);
}

ArchiveBefore ArchiveBefore::read(const Directory& database) {
  ArchiveBefore before;
  try {
    std::istringstream text(read_needed_file(database, file_name));
    text >> before.place >> before.fingerprint;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): only a restore writes it.
  }
  return before;
}

void ArchiveBefore::write(const Directory& database) const {
  replace_file(database, file_name, fmt::format("{} {}\n", place, fingerprint));
}

bool is_known_place(const Directory& database, const ArchiveState& state,
                    const std::filesystem::path& archive) {
  const std::uint64_t place = ArchiveState::place_of(archive);
  return state.place == place ||
         (!state.newest_file && ArchiveBefore::read(database).place == place);
}

void require_mounted(const Directory& database, const std::filesystem::path& archive,
                     std::uint64_t history, bool of_its_own) {
  const auto found = Directory::find(archive);
  const auto histories = found ? archived_histories(*found) : std::vector<std::uint64_t>();
  if (of_its_own ? std::ranges::count(histories, history) > 0 : !histories.empty()) return;
  // The earlier histories may have been pruned since the restore.
  if (!of_its_own && found &&
      fingerprint(found->descriptor(), archive) == ArchiveBefore::read(database).fingerprint) {
    return;
  }
  throw Error(fmt::format(
      "{} no longer has its files: is its disk mounted? Put them back or, to begin it afresh, make "
      "the folder {} as the server's user and take a new backup",
      archive.string(), (archive / history_folder_name(history)).string()));
}

// A backup at the archive's first commit has begun another file there, and so has each upgrade.
bool shows_no_backup(const Directory& folder, std::uint64_t history, CommitNumber needed_from) {
  try {
    std::optional<std::uint32_t> format;
    for (const CommitNumber file : archived_files(folder)) {
      if (file < needed_from) return false;
      const ArchiveFileReader reader(folder, history, file);
      if (start_of(file, reader.header()) != needed_from) break;
      const auto earlier = std::exchange(format, reader.records().format());
      if (earlier == format) return false;
      const bool pruned = reader.header() && reader.header()->previous;
      if (!earlier && (pruned || format >= logged_accounts_format)) return false;
    }
    return format.has_value();
  } catch (const Error&) {
    return false;  // The writer or the survey reports it.
  }
}

}  // namespace strake
