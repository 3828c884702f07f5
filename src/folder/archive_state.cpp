#include "folder/archive_state.hpp"

#include <strake/text.hpp>

#include "folder/slot_file.hpp"

namespace strake {
namespace {

constexpr const char* state_file = "archive-state";

}  // namespace

ArchiveState ArchiveState::read(const Directory& database, std::uint64_t history) {
  const auto state = SlotFile::read<ArchiveState>(database, state_file);
  return state && state->history == history ? *state : ArchiveState{history};
}

void ArchiveState::write(const Directory& database) const {
  SlotFile file(database, state_file, encode(*this));
  file.write(encode(*this));
  file.force();
}

void ArchiveState::inherit(const Directory& database, std::uint64_t history,
                           const std::filesystem::path& archive) {
  if (!database.contains(state_file)) ArchiveState{history, place_of(archive)}.write(database);
}

std::uint64_t ArchiveState::place_of(const std::filesystem::path& archive) {
  const std::string path = (std::filesystem::absolute(archive) / "").lexically_normal();
  return storage::checksum(bytes_of(path), 0);
}

}  // namespace strake
