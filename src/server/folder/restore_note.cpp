#include "folder/restore_note.hpp"

#include <strake/text.hpp>

#include "files/private_file.hpp"
#include "store/disk/frame.hpp"

namespace strake {
namespace {

constexpr std::uint64_t restore_note_seed = 6;  // The format.

}  // namespace

std::optional<RestoreNote> RestoreNote::read(const Directory& database, std::uint64_t history,
                                             CommitNumber commit) try {
  if (!database.contains(file_name)) return std::nullopt;
  const std::string bytes = read_needed_file(database, file_name);
  const auto payload = bytes.size() >= block_size
                           ? storage::unseal(bytes_of(bytes), restore_note_seed)
                           : std::nullopt;
  if (!payload) return std::nullopt;
  auto note = decode<RestoreNote>(*payload);
  if (note.history != history || note.commit != commit) return std::nullopt;
  return note;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

void RestoreNote::write(const Directory& database) const {
  storage::Blocks memory;
  replace_file(database, file_name, text_of(storage::seal(memory, *this, restore_note_seed)));
}

void note_position(std::vector<Position>& all, const Position& seen) {
  auto known = std::ranges::find(all, seen.history, &Position::history);
  if (known == all.end()) known = all.insert(known, {seen.history});
  known->commit = std::max(known->commit, seen.commit);
  known->accounts_revision = std::max(known->accounts_revision, seen.accounts_revision);
}

bool has_gone_on(std::span<const Position> all, const Position& seen) {
  const auto known = std::ranges::find(all, seen.history, &Position::history);
  return known != all.end() &&
         (seen.commit > known->commit || seen.accounts_revision > known->accounts_revision);
}

}  // namespace strake
