#include "sim/network.hpp"

#include "sim/describe.hpp"

namespace strake::sim {
namespace {

const char* arrow(Direction direction) { return direction == to_server ? "->" : "<-"; }

}  // namespace

void Connection::send(Direction direction, Packet packet) {
  Pipe& pipe = pipes_[direction];
  if (pipe.severed) return;
  pipe.severed = packet.kind == Packet::Kind::close;
  const Duration now = route_.scheduler_.now();
  pipe.busy_until = std::max(pipe.busy_until, now) +
                    route_.each_byte * static_cast<std::int64_t>(packet.frame.size());
  pipe.packets.push_back(std::move(packet));
  deliver_after(direction,
                pipe.busy_until - now +
                    route_.scheduler_.dice().scale(route_.least_delay, route_.most_delay));
}

void Connection::sever(Direction direction, bool tell) {
  route_.scheduler_.trace("{} {} severed{}", route_.name(), arrow(direction),
                          tell ? "" : " silently");
  Pipe& pipe = pipes_[direction];
  pipe.packets.clear();
  pipe.severed = !tell;
  send(direction, {Packet::Kind::close});
}

// Each call delivers whichever packet is first by then, so random delays keep the order.
void Connection::deliver_after(Direction direction, Duration delay) {
  route_.ends_[direction]->post(delay, [this, direction] { deliver(direction); });
}

void Connection::deliver(Direction direction) {
  Pipe& pipe = pipes_[direction];
  if (pipe.packets.empty()) return;
  std::size_t& allowance = route_.allowance_[direction];
  if (allowance == 0) {
    ++pipe.held;
    return;
  }
  --allowance;
  const Packet packet = std::move(pipe.packets.front());
  pipe.packets.pop_front();
  const Receiver receiver = receivers[direction];
  if (!receiver) return;

  const bool is_frame = packet.kind == Packet::Kind::frame;
  const std::size_t number = is_frame ? pipe.frames_delivered++ : 0;
  if (route_.scheduler_.tracer) {
    route_.scheduler_.trace("{} {} {}", route_.name(), arrow(direction),
                            describe(packet, direction, number));
  }
  if (is_frame && direction == to_server && route_.on_heard) route_.on_heard();
  receiver(*this, packet);
}

Route::Route(Scheduler& scheduler, Machine& client, Machine& server, Connection::Receiver accept)
    : scheduler_(scheduler), ends_{&server, &client}, accept_(std::move(accept)) {}

Connection& Route::connect(Connection::Receiver client) {
  Connection& connection = connections_.emplace_back(*this);
  connection.receivers = {accept_, std::move(client)};
  connection.send(to_server, {Packet::Kind::open});
  return connection;
}

void Route::hold(Direction direction) {
  scheduler_.trace("{} {} held", name(), arrow(direction));
  allowance_[direction] = 0;
}

void Route::pass(Direction direction, std::size_t packets) {
  if (allowance_[direction] == 0) scheduler_.trace("{} {} flows", name(), arrow(direction));
  allowance_[direction] = packets;
  for (Connection& connection : connections_) {
    for (std::size_t& held = connection.pipes_[direction].held; held > 0; --held) {
      connection.deliver_after(direction, scheduler_.dice().scale(least_delay, most_delay));
    }
  }
}

}  // namespace strake::sim
