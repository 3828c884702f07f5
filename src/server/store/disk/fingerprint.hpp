#pragma once
#include "store/disk/directory.hpp"

// What Linux can say of which file is which. Both throw DiskError.
namespace strake {

// Of an open file or directory: the same across renames, remounts and reboots, but not for a copy.
// `path` is for messages.
[[nodiscard]] std::uint64_t fingerprint(int file, const std::filesystem::path& path);
// Whether the name is no symbolic link, no mount, and not one of a file's several hard links.
[[nodiscard]] bool is_only_name(const Directory& parent, const std::string& name);

}  // namespace strake
