#include "archive/state.hpp"

#include "files/slot_file.hpp"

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
  if (state) fresh.identity = state->identity;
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
