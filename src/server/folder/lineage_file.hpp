#pragma once
#include "model/lineage.hpp"
#include "store/disk/directory.hpp"
#include "store/replica/log_outline.hpp"
#include "store/store.hpp"

// A folder's lineage, which changes only when an operator makes the folder the database's home.
namespace strake {

// It holds two checksummed copies. A database that has had only one home has no such file.
inline constexpr const char* lineage_file = "lineage";

// Throws Corrupt if both copies are damaged, unless the folder is a member's. That one still knows
// its generation, and then lists nothing.
[[nodiscard]] Lineage lineage_of(const Directory& database);
// Durably. A member keeps its cluster's as well, for as long as it is one. Throws DiskError.
void write_lineage(const Directory& database, const Lineage& lineage);
// Throws Corrupt if either copy is damaged.
void check_lineage(const Directory& database);
// Writes a damaged copy anew from the other, if there is room.
void mend_lineage(const Directory& database);

// For a generation whose list is not stored. Only a numbered one implies its own.
[[nodiscard]] Lineage lineage_implied_by(Generation generation);
// A new generation that lists all of `known`.
[[nodiscard]] Lineage draw_successor(std::span<const Lineage> known);
// Writes one that also lists all that the folder, and this machine's anchors of `origin`, know of.
// A damaged lineage is no obstacle. Throws DiskError.
Lineage renew_lineage(const Directory& database, std::string_view origin,
                      std::vector<Lineage> known = {});
// The same, as a draft of `lineage_file`. So a command can be sure of its room, and commit it last.
Lineage draft_new_lineage(const Directory& database, std::string_view origin,
                          std::vector<Lineage> known);

// For judge_copy(). A member that does not lead uses the second, with its log's outline.
[[nodiscard]] CopyState copy_state(const Directory& database, const Store& store);
[[nodiscard]] CopyState copy_state(const Directory& database, std::uint64_t history,
                                   const LogOutline& log);

}  // namespace strake
