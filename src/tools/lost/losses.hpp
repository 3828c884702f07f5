#pragma once
#include <functional>
#include <string>

#include "engine/client.hpp"

namespace strake::lost {

// If reads fail at random, at most about one answer in four calls a sound page damaged.
inline constexpr unsigned reads_before_erasing = 8;

using Progress = std::function<void(std::uint64_t done, std::uint64_t total)>;

// Reads every page of a running server, and tells `found` of each thing that damage has cost. With
// `erase` it erases each first, after which every page is whole, and has the server set it
// aside. It then frees the chunks that no object lists, unless anything is set aside.
void find_losses(client::Client& client, bool erase, const Progress& progress,
                 const std::function<void(const std::string&)>& found);

}  // namespace strake::lost
