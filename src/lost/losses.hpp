#pragma once
#include <functional>
#include <string>
#include <vector>

#include "client/client.hpp"

namespace strake::lost {

using Progress = std::function<void(std::uint64_t done, std::uint64_t total)>;

// Reads every page of a running server, and gives a line for each thing that damage has cost. With
// `erase` it also erases those, in one commit, after which every page is whole.
[[nodiscard]] std::vector<std::string> find_losses(client::Client& client, bool erase,
                                                   const Progress& progress);

}  // namespace strake::lost
