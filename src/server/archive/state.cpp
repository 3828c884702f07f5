#include "archive/state.hpp"

#include <strake/text.hpp>

#include "files/slot_file.hpp"

namespace strake {
namespace {

constexpr const char* state_file = "archive-state";

std::optional<ArchiveState> readable_state(const Directory& database) {
  bool unreadable = false;
  return SlotFile::read<ArchiveState>(database, state_file, &unreadable);
}

}  // namespace

ArchiveState ArchiveState::read(const Directory& database, std::uint64_t history) {
  const auto state = readable_state(database);
  return state && state->history == history ? *state : blank(history);
}

void ArchiveState::write(const Directory& database) const {
  SlotFile::replace_if_unreadable(database, state_file, encode(*this));
  SlotFile file(database, state_file, encode(*this));
  for (int block = 0; block < 2; ++block) {  // So that a reader needs only one of them.
    file.write(encode(*this));
    file.force();
  }
}

void ArchiveState::check(const Directory& database) {
  std::ignore = SlotFile::read<ArchiveState>(database, state_file);
}

bool ArchiveState::is_in(const Directory& database) { return database.contains(state_file); }

std::uint64_t ArchiveState::revision_in(const Directory& database) {
  try {
    return readable_state(database).value_or(ArchiveState{}).revision;
  } catch (const Error&) {
    return 0;
  }
}

std::uint64_t ArchiveState::place_of(const std::filesystem::path& archive) {
  const std::string path = (std::filesystem::absolute(archive) / "").lexically_normal();
  return storage::checksum(bytes_of(path), 0);
}

}  // namespace strake
