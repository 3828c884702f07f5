#pragma once
#include "backup/archive_reader.hpp"
#include "store/accounts.hpp"

namespace strake::backup {

// A grant, a member or a group that was taken away after the restored state.
struct Ungrant {
  std::string line;
  // What to log for it, unless that would take more.
  std::optional<GrantChange> change;
};

// What `restored` has that a history which left the restored one earlier never had, and never took
// away. `newest` are that history's. Adds to `doubts` why it may have taken more.
[[nodiscard]] Grants untouched_by(const ArchiveReader& history, const Grants& newest,
                                  Grants restored, std::vector<std::string>& doubts);
// Leaves `restored` only what either of the others has too, so that a restore undoes no `strake
// ungrant`.
[[nodiscard]] std::vector<Ungrant> keep_ungrants(Grants& restored, const Grants& newest,
                                                 const Grants& untouched);
// The record by which a restore says that it has kept an Ungrant.
[[nodiscard]] AccountChange as_kept(const GrantChange& change, const std::string& line);
// A warning for each of the lists that is not empty.
[[nodiscard]] std::vector<std::string> describe_later_changes(
    const std::vector<std::string>& kept, const std::vector<std::string>& undone);
// A line for each grant and member that only `newest` has.
[[nodiscard]] std::vector<std::string> later_grants(const Accounts& restored,
                                                    const Accounts& newest);

}  // namespace strake::backup
