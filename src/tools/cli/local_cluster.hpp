#pragma once
#include <cstdint>
#include <filesystem>
#include <optional>

// A whole cluster on this machine, in one folder:
//
//   server-N/     each member's own folder, with its .pid and .log beside it
//   strake.toml   the servers' settings
//   port          the first of their ports. It marks the folder as such a cluster's
namespace strake::cli {

struct LocalCluster {
  std::filesystem::path folder;
  std::optional<std::uint16_t> port;
  std::optional<std::size_t> memory;  // For each server.
};

inline constexpr std::size_t usual_local_memory = std::size_t{2} << 30;

// Makes the cluster if there is none, from the folder's database if it has one. Starts whichever
// servers are not running, and returns once it serves.
void start_cluster(const LocalCluster& options);
void stop_cluster(const std::filesystem::path& folder);

// For the folder of such a cluster, that of a member: one that is running, if any is. Any other
// path is given back.
[[nodiscard]] std::filesystem::path member_within(const std::filesystem::path& folder);

}  // namespace strake::cli
