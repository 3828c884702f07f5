#pragma once
#include <filesystem>
#include <string_view>
#include <vector>

namespace strake::server {

// The folders of this process's cgroup and of those above it, any of which may set a limit for
// `controller`. It covers both versions of cgroups. Tests give another `root`.
[[nodiscard]] std::vector<std::filesystem::path> cgroup_folders(std::string_view controller,
                                                                const std::filesystem::path& root);

}  // namespace strake::server
