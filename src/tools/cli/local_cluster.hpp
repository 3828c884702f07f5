#pragma once
#include <cstdint>
#include <filesystem>
#include <optional>

// A whole cluster on this machine, in one folder:
//
//   server-N/, etcd-N/   each process's own folder, with its .pid and .log beside it
//   strake.toml          the servers' settings
//   the rest             keys, accounts and members, from which a lost server-N is made again
namespace strake::cli {

struct LocalCluster {
  std::filesystem::path folder;
  std::optional<std::uint16_t> port;
  std::optional<std::size_t> memory;  // For each server.
};

// Makes the cluster if there is none, from the folder's database if it has one. Starts whichever
// processes are not running, and returns once it serves.
void start_cluster(const LocalCluster& options);
void stop_cluster(const std::filesystem::path& folder);

}  // namespace strake::cli
