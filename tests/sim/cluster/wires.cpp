#include "sim/cluster/wires.hpp"

#include "base/codec.hpp"

namespace strake::sim {

void Wires::send(const Name& from, const Name& to, const cluster::Message& message) {
  Wire& wire = wires_[{from, to}];
  const Fate fate = wire.fate == Fate::pass && filter ? filter(from, to, message) : wire.fate;
  if (fate == Fate::hold) wire.held.push_back(encode(message));
  if (fate == Fate::pass) carry(from, to, encode(message));
}

// Each arrival takes whichever message is first by then, so random delays keep the order.
void Wires::carry(const Name& from, const Name& to, Buffer message) {
  const auto entry = wires_.find({from, to});
  entry->second.in_flight.push_back(std::move(message));
  scheduler_.post(scheduler_.dice().scale(50us, most_delay), [this, entry] {
    auto& [ends, wire] = *entry;
    const Buffer first = std::move(wire.in_flight.front());
    wire.in_flight.pop_front();
    deliver_(ends.first, ends.second, decode<cluster::Message>(first.bytes()));
  });
}

void Wires::set(const Name& from, const Name& to, Fate fate) {
  constexpr std::array words{"passes", "loses", "holds"};
  if (std::exchange(wires_[{from, to}].fate, fate) == fate) return;
  scheduler_.trace("{} -> {} {}", from, to, words.at(static_cast<std::size_t>(fate)));
}

void Wires::release(const Name& from, const Name& to) {
  for (Buffer& message : std::exchange(wires_[{from, to}].held, {})) {
    carry(from, to, std::move(message));
  }
}

}  // namespace strake::sim
