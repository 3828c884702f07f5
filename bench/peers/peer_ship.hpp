#pragma once
#include "bench/peers/peer.hpp"

// The model of `roam` in a peer, with a key or a row for each object.
namespace strake::bench {

[[nodiscard]] std::unique_ptr<Target> open_peer_ship(const std::string& url, Dial dial);
bool load_peer_ship(const std::string& url, Dial dial, Shape shape, std::size_t connections);

}  // namespace strake::bench
