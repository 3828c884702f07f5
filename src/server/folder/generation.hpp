#pragma once
#include "archive/succession.hpp"

// A folder's generation rises whenever an operator makes it the database's home: by `cluster init`,
// `force` or `dissolve`, or by beginning a new history in it. A cluster's clients pass over a
// server of an earlier generation than they know of. It is the time of that command, so that it
// rises even if the command starts from a backup or an old folder. Whatever the clock says, it is
// past any that the folder, the backup or the archive knows of.
namespace strake {

// Zero if there has been no such command, or its record is damaged.
[[nodiscard]] std::uint64_t generation_of(const Directory& folder);
[[nodiscard]] std::uint64_t next_generation(const Directory& folder);
// Records that, or one past the `known` one of another folder, for the time when this is no
// member's. Throws DiskError.
void begin_generation(const Directory& folder, std::uint64_t known = 0);
// For a history's folder in an archive. Throws DiskError.
void raise_generation(const Directory& folder, std::uint64_t generation);
// Its ancestors include the history that the database last archived.
[[nodiscard]] Pedigree pedigree_of(const Directory& database, std::uint64_t history,
                                   const std::optional<Accounts>& accounts);

}  // namespace strake
