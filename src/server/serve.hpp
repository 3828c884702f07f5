#pragma once
#include <filesystem>
#include <optional>

#include "net/url.hpp"
#include "store/store.hpp"

namespace strake::server {

struct ServeOptions {
  std::filesystem::path folder;
  net::Address listen;
  net::Address metrics;
  std::optional<std::filesystem::path> archive;
  StoreOptions store;
};

// Recovers the database and serves it until SIGTERM or SIGINT, logging through spdlog. Throws
// whatever kept the server from starting or forced it to stop.
void serve(const ServeOptions& options);

}  // namespace strake::server
