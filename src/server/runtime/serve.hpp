#pragma once
#include <filesystem>
#include <optional>

#include "net/url.hpp"
#include "store/store.hpp"

namespace strake::server {

struct ServeOptions {
  std::filesystem::path folder;
  std::optional<net::Address> listen;  // By default loopback, or a member's own address.
  net::Address metrics;
  std::optional<std::filesystem::path> archive;
  std::size_t memory = 0;  // The bound on all of it, from choose_memory().
  StoreOptions store;
};

// Recovers the database and serves it, alone or as a member of its cluster, until SIGTERM or
// SIGINT, logging through spdlog. Throws whatever kept the server from starting or forced it to
// stop.
void serve(const ServeOptions& options);

}  // namespace strake::server
