#pragma once
#include <cstdint>
#include <string>

#include "core/outgoing.hpp"
#include "model/role.hpp"

namespace strake::core {

// Chosen by the host, and never reused within an epoch.
using ConnectionId = std::uint64_t;

// Who is at the other end of a connection, as the host has verified.
struct Peer {
  std::string account;
  Role role = Role::read_only;
  std::string address;
};

// The core's effects. None of them blocks or calls back into the core.
class Host {
 public:
  virtual ~Host() = default;
  // Ignored if the connection has closed.
  virtual void send(ConnectionId connection, Outgoing&& outgoing) = 0;
  // Closes it after a brief attempt to send what is queued. The core has already forgotten it.
  virtual void close(ConnectionId connection) = 0;
  // For the operator: a session has been ended to make room.
  virtual void note_ousted(const Peer& /*peer*/, const std::string& /*reason*/) {}
  // The log has records that Store::flush() should force.
  virtual void flush() = 0;
  // The server must stop serving and exit with `reason`.
  virtual void halt(const std::string& reason) = 0;
};

}  // namespace strake::core
