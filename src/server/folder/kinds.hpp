#pragma once
#include "store/disk/directory.hpp"

// Tells the folders of backups, archives and clusters from others. Calls throw DiskError.
namespace strake {

// A backup's files.
inline constexpr const char* manifest_name = "manifest";
[[nodiscard]] std::string page_file_name(std::size_t number);

[[nodiscard]] bool holds_backup(const Directory& folder);
// Either an archive's folder, or that of one of its histories.
[[nodiscard]] bool holds_archive(const Directory& folder);

// The folder of `strake cluster start` has this, and a folder for each server.
inline constexpr const char* port_file = "port";
[[nodiscard]] bool holds_cluster(const Directory& folder);

}  // namespace strake
