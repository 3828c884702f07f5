#pragma once
#include <memory>

#include "core/host/peer.hpp"
#include "net/channel.hpp"

namespace strake::server {

// A client's connection, which closes when this is destroyed.
struct IncomingClient {
  std::shared_ptr<net::Channel> channel;
  std::shared_ptr<const void> seat;  // Counts against the limit on connections while it lives.
  core::Peer peer;  // Only the address, until the listener has checked the account.
};

}  // namespace strake::server
