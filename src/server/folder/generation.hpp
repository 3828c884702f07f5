#pragma once
#include "archive/succession.hpp"
#include "model/lineage.hpp"

// A folder's generation rises whenever an operator makes it the database's home: by `cluster init`,
// `force` or `dissolve`, or by beginning a new history in it. A cluster's clients pass over a
// server of an earlier generation than they know of. It is the time of that command, so that it
// rises even if the command starts from a backup or an old folder. Whatever the clock says, it is
// past any that the folder, the backup or the archive knows of.
namespace strake {

// Zero if there has been no such command, or its record is damaged.
[[nodiscard]] std::uint64_t generation_of(const Directory& folder);
[[nodiscard]] Lineage lineage_of(const Directory& folder);
[[nodiscard]] std::uint64_t next_generation(const Directory& folder);
// Raises that of a history's folder in an archive to the database's, and at first to the present.
void try_to_date(const Directory& archived, const Directory& database);

// Where a folder's history stands among the others of its database.
struct Descent {
  static constexpr const char* file_name = "descent";

  std::uint64_t history = 0;
  std::uint64_t began = 0;       // Its first generation. Zero if that is unknown.
  std::uint64_t generation = 0;  // The folder's, whose own file has no checksum.
  std::vector<std::uint64_t> adopted_from;

  // If the folder has none of that history, what release 0.3 left of it.
  [[nodiscard]] static Descent of(const Directory& database, std::uint64_t history);
  // Throws DiskError.
  void write(const Directory& database) const;
};

// It names a history from the command that begins it until its first start.
inline constexpr const char* unserved_file = "unserved";

// Records the next generation, or one past the `known` one of another folder, for the time when
// this is no member's. These four throw DiskError.
void begin_history(const Directory& database, Descent descent, std::uint64_t known = 0);
// Likewise for a history that goes on.
void renew_generation(const Directory& database, std::uint64_t history);
void note_unserved(const Directory& database, std::uint64_t history);
void note_served(const Directory& database);
// Throws Corrupt if a record of the generation is damaged.
void check_generation(const Directory& database);

// Its ancestors include the history that the database last archived.
[[nodiscard]] Pedigree pedigree_of(const Directory& database, std::uint64_t history,
                                   const std::optional<Accounts>& accounts);

}  // namespace strake
