#include "folder/generation.hpp"

#include "archive/earlier_takeovers.hpp"
#include "archive/state.hpp"
#include "files/slot_file.hpp"
#include "store/disk/posix_disk.hpp"

namespace strake {
namespace {

// Where release 0.4 saw a folder's history among the others of its database.
struct Descent {
  static constexpr const char* file_name = "descent";

  std::uint64_t history = 0;
  std::uint64_t began = 0;       // Its first generation.
  std::uint64_t generation = 0;  // The folder's, whose own file has no checksum.
  std::vector<std::uint64_t> adopted_from;
};

// Of no history, if it is missing or damaged.
Descent whatever_descent_in(const Directory& folder) {
  try {
    bool unreadable = false;  // Then the other block will do.
    return SlotFile::read<Descent>(folder, Descent::file_name, &unreadable).value_or(Descent{});
  } catch (const Error&) {
    return {};
  }
}

}  // namespace

std::uint64_t numbered_generation(const Directory& folder) {
  return std::max(earlier_takeovers::noted_generation(folder),
                  whatever_descent_in(folder).generation);
}

void check_generation(const Directory& database) {
  check_lineage(database);
  std::ignore = earlier_takeovers::read_generation(database);
  std::ignore = SlotFile::read<Descent>(database, Descent::file_name);
}

Pedigree pedigree_of(const Directory& database, std::uint64_t history,
                     const std::optional<Accounts>& accounts) {
  Pedigree pedigree = Pedigree::of(history, accounts);
  pedigree.lineage = lineage_of(database);
  const Descent descent = whatever_descent_in(database);
  std::ranges::copy(descent.adopted_from, std::back_inserter(pedigree.ancestors));
  const ArchiveState state = ArchiveState::whatever_in(database);
  pedigree.ancestors.push_back(state.history);
  if (state.history == history) pedigree.later_history = state.later_history;
  pedigree.epochs = [database] {
    PosixDisk disk(database, PosixDisk::Access::peek);
    return outline_of_log(disk).epochs;
  };
  return pedigree;
}

}  // namespace strake
