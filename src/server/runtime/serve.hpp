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
  // No commit is confirmed without the archive, so a lost disk loses none, but the archive's disk
  // can stop saves. By default that holds for a single server that has an archive, and not for a
  // cluster, whose standbys have each commit (journal/270).
  std::optional<bool> archive_required;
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
