#include "sim/link.hpp"

namespace strake::sim {

void Link::start(Listener& listener) {
  *listener_ = &listener;
  tick_later();
}

void Link::stop() {
  *listener_ = nullptr;
  while (!connections_.empty()) disconnect(connections_.begin()->first);
}

void Link::tick_later() {
  station_.machine.post(scheduler_.dice().scale(45ms, 55ms), [this, listener = listener_] {
    if (*listener == nullptr) return;
    tick_later();
    if (station_.trickling[to_server]) (*listener)->on_sending(attempt_, 1, now());
    if (station_.trickling[to_client]) (*listener)->on_receiving(attempt_, now());
    if (resting_until_ <= now()) (*listener)->on_tick();
  });
}

// The old connection's receiver stays, since a real link may deliver late events too.
void Link::connect(Attempt attempt, const std::string& address) {
  if (station_.dead) return;
  attempt_ = attempt;
  Route& route = station_.routes.empty() ? station_.route : *station_.routes.at(address);
  connections_[attempt] = &route.connect([listener = listener_, attempt](auto&, const Packet& got) {
    if (*listener == nullptr) return;
    switch (got.kind) {
      case Packet::Kind::open: return (*listener)->on_connected(attempt);
      case Packet::Kind::frame: return (*listener)->on_frame(attempt, got.frame.bytes());
      case Packet::Kind::close:
        return (*listener)->on_closed(attempt, {protocol::Cause::unavailable, "connection closed"});
    }
  });
}

void Link::send(Attempt attempt, Buffer frame) {
  if (!connections_.contains(attempt) || station_.dead) return;
  connections_[attempt]->send(to_server, {Packet::Kind::frame, std::move(frame)});
}

void Link::disconnect(Attempt attempt) {
  const auto entry = connections_.extract(attempt);
  if (entry && !station_.dead) entry.mapped()->send(to_server, {Packet::Kind::close});
}

void Link::wait(std::unique_lock<std::mutex>& lock, Time deadline, Wakeup& wakeup) {
  ++station_.sleeps;
  lock.unlock();
  signal_of(wakeup).wait(station_.machine.until(deadline) + 1us);
  lock.lock();
}

}  // namespace strake::sim
