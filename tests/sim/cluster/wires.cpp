#include "sim/cluster/wires.hpp"

#include "base/codec.hpp"

namespace strake::sim {

void Wires::send(const Name& from, const Name& to, const cluster::Message& message) {
  Wire& wire = wires_[{from, to}];
  const Fate fate = wire.fate == Fate::pass && filter ? filter(from, to, message) : wire.fate;
  if (fate == Fate::hold) wire.held.push_back(decode<cluster::Message>(encode(message).bytes()));
  if (fate == Fate::pass) carry(from, to, message);
}

// Each arrival takes whichever message is first by then, so random delays keep the order.
void Wires::carry(const Name& from, const Name& to, const cluster::Message& message) {
  const auto entry = wires_.find({from, to});
  Queue& queue = entry->second.lanes[lane_of(message)];
  const auto size = static_cast<std::int64_t>(queue.in_flight.emplace_back(encode(message)).size());
  queue.busy_until = std::max(queue.busy_until, scheduler_.now()) + size * time_per_byte;
  const Duration delay =
      queue.busy_until - scheduler_.now() + scheduler_.dice().scale(50us, most_delay);
  scheduler_.post(delay, [this, &ends = entry->first, &queue] {
    const Buffer first = std::move(queue.in_flight.front());
    queue.in_flight.pop_front();
    deliver_(ends.first, ends.second, decode<cluster::Message>(first.bytes()));
  });
}

void Wires::set(const Name& from, const Name& to, Fate fate) {
  constexpr std::array words{"passes", "loses", "holds"};
  if (std::exchange(wires_[{from, to}].fate, fate) == fate) return;
  scheduler_.trace("{} -> {} {}", from, to, words.at(static_cast<std::size_t>(fate)));
}

void Wires::release(const Name& from, const Name& to) {
  for (const cluster::Message& message : std::exchange(wires_[{from, to}].held, {})) {
    carry(from, to, message);
  }
}

}  // namespace strake::sim
