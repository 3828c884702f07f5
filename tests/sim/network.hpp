#pragma once
#include <array>
#include <deque>

#include "base/buffer.hpp"
#include "sim/scheduler.hpp"

namespace strake::sim {

enum Direction : std::uint8_t { to_server, to_client };

struct Packet {
  enum class Kind : std::uint8_t { open, frame, close };
  Kind kind = Kind::frame;
  Buffer frame;
};

class Route;

// A connection that, like TCP, delivers in order or not at all.
class Connection {
 public:
  using Receiver = std::function<void(Connection&, const Packet&)>;
  explicit Connection(Route& route) : route_(route) {}

  [[nodiscard]] Route& route() const { return route_; }
  void send(Direction direction, Packet packet);
  // Loses what is in flight in that direction, and all that is sent later. With `tell`, that end
  // sees the connection close.
  void sever(Direction direction, bool tell);

  std::array<Receiver, 2> receivers;  // By direction. Without one, packets are dropped.

 private:
  friend class Route;
  struct Pipe {
    std::deque<Packet> packets;
    std::size_t held = 0;
    std::size_t frames_delivered = 0;
    Duration busy_until{};
    bool severed = false;
  };

  void deliver_after(Direction direction, Duration delay);
  void deliver(Direction direction);

  Route& route_;
  std::array<Pipe, 2> pipes_;
};

// The path between one client and the server.
class Route {
 public:
  Route(Scheduler& scheduler, Machine& client, Machine& server, Connection::Receiver accept);

  [[nodiscard]] const std::string& name() const { return ends_[to_client]->name(); }
  [[nodiscard]] Connection& connect(Connection::Receiver client);
  // The newest connection, if there has been one.
  [[nodiscard]] Connection* connection() {
    return connections_.empty() ? nullptr : &connections_.back();
  }

  // Delays everything in one direction until release(), or until pass() lets some through.
  void hold(Direction direction);
  void release(Direction direction) { pass(direction, unlimited); }
  void pass(Direction direction, std::size_t packets);

  // Each packet takes between these.
  Duration least_delay = 100us;
  Duration most_delay = 100us;
  Duration each_byte{};  // It also waits for its bytes, and for those ahead of it.
  Action on_heard;       // The server has got a frame.

 private:
  friend class Connection;
  static constexpr std::size_t unlimited = std::numeric_limits<std::size_t>::max();

  Scheduler& scheduler_;
  std::array<Machine*, 2> ends_;
  Connection::Receiver accept_;
  std::array<std::size_t, 2> allowance_{unlimited, unlimited};
  std::deque<Connection> connections_;
};

}  // namespace strake::sim
