#pragma once
#include <functional>
#include <memory>
#include <string_view>

#include "engine/client.hpp"
#include "store/store.hpp"

namespace strake::dump {

using TextSink = std::function<void(std::string_view)>;

// Hands a running server's present state, or a revision, as JSON Lines, to `write` a block at a
// time. It leaves out what damaged pages held, and describes each such loss to `lost`.
void write_dump(std::shared_ptr<client::Client> client, const std::optional<Revision>& revision,
                const TextSink& write, const TextSink& lost, const OnProgress& progress);

}  // namespace strake::dump
