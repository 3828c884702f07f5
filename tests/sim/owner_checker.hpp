#pragma once
#include <optional>
#include <string>

#include "store/store.hpp"

namespace strake::sim {

// Every page of a tree or a chunk that has been written belongs to something, whatever checkpoints,
// restarts and copies lie between. Describes the first that does not.
[[nodiscard]] std::optional<std::string> check_owners(const Store& store);

}  // namespace strake::sim
