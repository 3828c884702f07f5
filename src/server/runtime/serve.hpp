#pragma once
#include <filesystem>
#include <functional>
#include <optional>

#include "net/url.hpp"
#include "store/store.hpp"

namespace strake::server {

struct ServeOptions {
  std::filesystem::path folder;
  std::optional<net::Address> listen;  // By default loopback, or a member's own address.
  net::Address metrics;
  std::optional<std::filesystem::path> archive;
  // No commit goes on without the archive, so a lost disk loses none. It is off because the
  // archive's disk can then stop saves. Set it where a loss costs more than an outage
  // (journal/107).
  bool archive_required = false;
  StoreOptions store;
  // Called on any thread, perhaps more than once, when the server begins to stop: with the error
  // that forced it to, once that is known. Stopping may wait for a disk for ever.
  std::function<void(const std::exception*)> on_stopping = [](const std::exception* /*error*/) {};
};

// Recovers the database and serves it, alone or as a member of its cluster, until SIGTERM or
// SIGINT, logging through spdlog. Throws whatever kept the server from starting or forced it to
// stop.
void serve(const ServeOptions& options);

}  // namespace strake::server
