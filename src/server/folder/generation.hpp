#pragma once
#include "archive/succession.hpp"
#include "folder/lineage_file.hpp"

// How a folder comes to an archive, and what formats before 6 stored in place of its lineage.
namespace strake {

// Only those formats have them.
inline constexpr std::array numbering_files{"generation", "descent", "unserved"};

// What a single server's folder of a format before 6 has. Zero if that is missing or damaged.
[[nodiscard]] std::uint64_t numbered_generation(const Directory& folder);
// Throws Corrupt if a record of the generation is damaged.
void check_generation(const Directory& database);

// Throws as lineage_of().
[[nodiscard]] Pedigree pedigree_of(const Directory& database, std::uint64_t history,
                                   const std::optional<Accounts>& accounts);

}  // namespace strake
