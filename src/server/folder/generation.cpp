#include "folder/generation.hpp"

#include "archive/state.hpp"
#include "files/slot_file.hpp"

namespace strake {
namespace {

// Of no history, if it is missing or damaged.
Descent whatever_descent_in(const Directory& folder) {
  try {
    bool unreadable = false;  // Then the other block will do.
    return SlotFile::read<Descent>(folder, Descent::file_name, &unreadable).value_or(Descent{});
  } catch (const Error&) {
    return {};
  }
}

void raise_generation(const Directory& folder, std::uint64_t generation) {
  if (generation <= generation_of(folder)) return;
  replace_file(folder, generation_file, std::to_string(generation) + '\n');
}

bool is_unserved(const Directory& database, std::uint64_t history) {
  try {
    return database.contains(unserved_file) &&
           read_needed_file(database, unserved_file) == history_folder_name(history);
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

std::uint64_t generation_of(const Directory& folder) try {
  return lineage_of(folder).generation;
} catch (const Error&) {
  return 0;
}

std::uint64_t numbered_generation(const Directory& folder) {
  return std::max(noted_generation(folder), whatever_descent_in(folder).generation);
}

void try_to_date(const Directory& archived, const Directory& database) {
  const std::uint64_t arrival = generation_of(archived) == 0 ? draw_successor({}).generation : 0;
  try {
    raise_generation(archived, std::max(arrival, generation_of(database)));
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): it then passes for the latest.
  }
}

Descent Descent::of(const Directory& database, std::uint64_t history) {
  if (Descent found = whatever_descent_in(database); found.history == history) return found;
  return {.history = history, .began = noted_generation(database)};
}

void Descent::write(const Directory& database) const {
  SlotFile::replace_if_unreadable(database, file_name, encode(*this));
  SlotFile file(database, file_name, encode(*this));
  file.write(encode(*this), /*with_twin=*/true);
  file.force();
}

void begin_history(const Directory& database, Descent descent, Generation generation) {
  constexpr std::size_t most_ancestors = 256;  // They must fit in a block.
  auto& ancestors = descent.adopted_from;
  if (ancestors.size() > most_ancestors) ancestors.erase(ancestors.begin());
  descent.began = descent.generation = generation;
  descent.write(database);
  note_unserved(database, descent.history);
}

void note_unserved(const Directory& database, std::uint64_t history) {
  replace_file(database, unserved_file, history_folder_name(history));
}

void note_served(const Directory& database) {
  if (database.contains(unserved_file) && database.remove(unserved_file)) database.force();
}

void check_generation(const Directory& database) {
  check_lineage(database);
  std::ignore = read_generation(database);
  std::ignore = SlotFile::read<Descent>(database, Descent::file_name);
}

Pedigree pedigree_of(const Directory& database, std::uint64_t history,
                     const std::optional<Accounts>& accounts) {
  Pedigree pedigree = Pedigree::of(history, accounts);
  const Descent descent = Descent::of(database, history);
  std::ranges::copy(descent.adopted_from, std::back_inserter(pedigree.ancestors));
  pedigree.ancestors.push_back(ArchiveState::whatever_in(database).history);
  pedigree.generation = descent.began;
  pedigree.is_unserved = is_unserved(database, history);
  return pedigree;
}

}  // namespace strake
