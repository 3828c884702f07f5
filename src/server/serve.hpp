#pragma once
#include <filesystem>

#include "net/url.hpp"
#include "store/store.hpp"

namespace strake::server {

struct ServeOptions {
  std::filesystem::path folder;
  net::Address listen;
  StoreOptions store;
};

// Recovers the database and serves it until SIGTERM or SIGINT, logging through spdlog. Throws
// whatever kept the server from starting or forced it to stop.
void serve(const ServeOptions& options);

}  // namespace strake::server
