#pragma once
#include <future>
#include <memory>
#include <variant>
#include <vector>

#include "core/core.hpp"

namespace strake::net {
class Channel;
}

// What the server's threads pass to the core, and what it passes back. Each connection's events
// and deliveries keep their order.
namespace strake::server {

using core::ConnectionId;

// A client that the door has let in.
struct Guest {
  std::shared_ptr<net::Channel> channel;
  std::string address;
  std::shared_ptr<const void> seat;  // Counts against the limit on connections while it lives.
  core::Peer peer{};                 // Once it is admitted.
};

struct Opened {
  Guest guest;
  protocol::Hello hello;
  std::size_t seats = 0;  // For sessions, in all.
};

struct Received {
  ConnectionId connection = 0;
  protocol::ClientMessage message;
};

struct Alive {
  ConnectionId connection = 0;
  Time heard;  // When the client last heard from the server.
};

// Comes back as a Resume once the core has taken all that the connection passed before it.
struct Paused {
  ConnectionId connection = 0;
};

struct Closed {
  ConnectionId connection = 0;
};

// See Core::change_accounts().
struct AccountsChanging {
  std::unique_ptr<AccountRecord> record;
  std::function<void(Admission)> done;
};

// The server is stopping: messages from now on are dropped, as if the network had lost them.
struct Draining {};

struct Inspection {
  std::promise<std::shared_ptr<const core::Report>> report;
};

using Event =
    std::variant<Opened, Received, Alive, Paused, Closed, AccountsChanging, Draining, Inspection>;

struct Resume {};
struct Close {};

struct Delivery {
  ConnectionId connection = 0;
  std::variant<Guest, core::Outgoing, Resume, Close> item;
};

// Where the core's output goes. Neither call blocks.
class Outlet {
 public:
  virtual ~Outlet() = default;
  virtual void put(std::vector<Delivery> deliveries) = 0;
  // Call it after put(), from any thread. It may take a system call.
  virtual void wake() = 0;
};

}  // namespace strake::server
