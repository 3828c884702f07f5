#pragma once
#include "bench/check/object_store.hpp"
#include "bench/work/target.hpp"

// The model of `roam` in Strake. Each client has its own Database.
namespace strake::bench {

[[nodiscard]] std::unique_ptr<ObjectStore> connect_to_ship(const std::string& url);
[[nodiscard]] std::unique_ptr<Target> open_ship(const std::string& url);

}  // namespace strake::bench
