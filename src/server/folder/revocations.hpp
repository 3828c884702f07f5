#pragma once
#include <filesystem>

#include "folder/accounts.hpp"

// An archive keeps an empty file for each account that has been revoked, beside its log. Any
// process may add one, so a revocation gets there though no server runs. Calls throw DiskError.
namespace strake {

// Into the folder of one history, which must exist.
void archive_revocations(const std::filesystem::path& folder, const AccountBook& book);
// A book with no accounts, and the revocations of all the archive's histories.
[[nodiscard]] AccountBook archived_revocations(const std::filesystem::path& archive);

}  // namespace strake
