#pragma once
#include "archive/succession.hpp"
#include "folder/lineage_file.hpp"

// What orders the histories in an archive.
namespace strake {

// That of lineage_of(), or zero if its record is damaged.
[[nodiscard]] std::uint64_t generation_of(const Directory& folder);
// What a single server's folder of a format before 6 has. Zero if that is missing or damaged.
[[nodiscard]] std::uint64_t numbered_generation(const Directory& folder);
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

// After renew_lineage(). These three throw DiskError.
void begin_history(const Directory& database, Descent descent, Generation generation);
void note_unserved(const Directory& database, std::uint64_t history);
void note_served(const Directory& database);
// Throws Corrupt if a record of the generation is damaged.
void check_generation(const Directory& database);

// Its ancestors include the history that the database last archived.
[[nodiscard]] Pedigree pedigree_of(const Directory& database, std::uint64_t history,
                                   const std::optional<Accounts>& accounts);

}  // namespace strake
