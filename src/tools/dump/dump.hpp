#pragma once
#include <functional>
#include <memory>
#include <string_view>

#include "engine/client.hpp"
#include "store/store.hpp"

namespace strake::dump {

// Hands a running server's present state, or a revision, as JSON Lines, to `write` a block at a
// time.
void write_dump(std::shared_ptr<client::Client> client, const std::optional<Revision>& revision,
                const std::function<void(std::string_view)>& write, const OnProgress& progress);

}  // namespace strake::dump
