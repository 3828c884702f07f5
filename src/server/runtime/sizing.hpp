#pragma once
#include "accounts/accounts.hpp"
#include "core/host/settings.hpp"
#include "store/options.hpp"

// How a server, alone or in a cluster, fits itself to its limits. These are defined in serve.cpp.
namespace strake::server {

// Gives the new limit.
[[nodiscard]] std::size_t raise_file_limit();
[[nodiscard]] std::size_t connections_within(std::size_t file_limit);
[[nodiscard]] std::size_t worker_count();
[[nodiscard]] std::size_t pool_bytes(const StoreOptions& options);
[[nodiscard]] StoreOptions fitted(StoreOptions options);
[[nodiscard]] core::Settings core_settings(const Keys& keys, const Lineage& lineage,
                                           const StoreOptions& options);

}  // namespace strake::server
