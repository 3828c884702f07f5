#pragma once
#include "engine/client.hpp"
#include "repair/wreck.hpp"

namespace strake::repair {

// Says what users lose with the damaged pages. To `give_up`, it also commits what keeps the rest
// sound without them: it closes the holes in trees, and erases large objects that lack a chunk.
[[nodiscard]] std::vector<std::string> settle_losses(const Wreck& wreck, client::Client& client,
                                                     bool give_up);

}  // namespace strake::repair
