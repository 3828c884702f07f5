#pragma once
#include <filesystem>

#include "net/threads.hpp"

namespace strake::server {

// How many CPUs' worth of time this process's cgroup allows it, rounded up, or SIZE_MAX. Tests give
// another `root`.
[[nodiscard]] std::size_t cpu_quota(const std::filesystem::path& root = "/");

// How many workers to have: one for each CPU. Under a quota, more would only spend it early and
// then all stand still together.
[[nodiscard]] std::size_t plan_workers(std::size_t cpus, std::size_t quota = cpu_quota());

}  // namespace strake::server
