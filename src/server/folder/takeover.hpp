#pragma once
#include "folder/folder.hpp"
#include "model/lineage.hpp"

// How an operator's command gives a folder the archive that another generation holds.
namespace strake {

// What the folder's next generation must list for that. It is empty if the archive fails or hangs,
// and the first start that reads the archive may then be refused.
[[nodiscard]] std::vector<Lineage> lineages_in_archive(const Folder& folder, std::uint64_t history,
                                                       const std::filesystem::path& archive);

// Gives the folder such a generation, and takes the archive unless that is out of reach. Throws
// CopiedFolder while another generation runs with it, WrongFolder for a member's, or DiskError.
void take_archive_back(const Folder& folder, std::uint64_t history,
                       const std::filesystem::path& archive);

}  // namespace strake
