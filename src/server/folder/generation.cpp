#include "folder/generation.hpp"

#include "archive/state.hpp"
#include "files/private_file.hpp"
#include "folder/member_file.hpp"

namespace strake {

std::uint64_t generation_of(const Directory& folder) {
  try {
    return MemberFile::is_in(folder) ? MemberFile::read(folder).generation
                                     : noted_generation(folder);
  } catch (const Error&) {
    return 0;
  }
}

std::uint64_t next_generation(const Directory& folder) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return std::max<std::uint64_t>(generation_of(folder) + 1, now / std::chrono::milliseconds(1));
}

void begin_generation(const Directory& folder, std::uint64_t known) {
  raise_generation(folder, std::max(next_generation(folder), known + 1));
}

void raise_generation(const Directory& folder, std::uint64_t generation) {
  if (generation <= generation_of(folder)) return;
  replace_file(folder, generation_file, std::to_string(generation) + '\n');
}

Pedigree pedigree_of(const Directory& database, std::uint64_t history,
                     const std::optional<Accounts>& accounts) {
  Pedigree pedigree = Pedigree::of(history, accounts);
  const ArchiveState state = ArchiveState::whatever_in(database);
  pedigree.ancestors.push_back(state.history);
  pedigree.was_archived = state.history == history && state.has_had_files();
  pedigree.generation = noted_generation(database);  // Founding a cluster makes it no later.
  return pedigree;
}

}  // namespace strake
