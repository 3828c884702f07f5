#include "sim/client_socket.hpp"

#include "base/check.hpp"
#include "base/codec.hpp"
#include "sim/checkers.hpp"

namespace strake::sim {
namespace {

// A client is an administrator, unless its name says otherwise.
core::Peer peer_of(const protocol::Hello& hello, const std::string& address) {
  if (hello.label.starts_with("guest")) return {"guest", Role::read_only, address};
  if (hello.label.starts_with("editor")) return {"yard", Role::read_write, address};
  if (hello.account.starts_with("limited")) return {hello.account, Role::limited, address};
  return {hello.account, Role::administrator, address};
}

}  // namespace

void ClientSocket::receive(const Packet& packet) {
  inbox_.push_back(packet);
  if (inbox_.size() > 1) return;
  owner_.hand_over([self = shared_from_this()] { self->take_all(); });
}

void ClientSocket::resume() {
  if (!std::exchange(paused_, false)) return;
  owner_.hand_over([self = shared_from_this()] { self->take_all(); });
}

void ClientSocket::take_all() {
  for (; !inbox_.empty() && !owner_.ended(); inbox_.pop_front()) {
    const bool is_message = session_ && inbox_.front().kind == Packet::Kind::frame;
    serving::Service& service = owner_.service();
    paused_ =
        is_message && !(service.is_ready_for(*session_) && service.may_act_on_next(*session_));
    if (paused_) return;
    owner_.turn([&] { take(inbox_.front()); });
  }
}

// A simulated client sends only well-formed frames.
void ClientSocket::take(const Packet& packet) {
  if (closed_) return;
  if (packet.kind != Packet::Kind::frame) {
    close();
    if (session_) owner_.service().on_close(*session_);
    return;
  }
  const Bytes frame = packet.frame.bytes();
  check(frame.size() <= limits::client_frame, "a client's frame is within its limit");
  if (session_) {
    auto message = decode<protocol::ClientMessage>(frame);
    if (Checkers* checkers = owner_.checkers()) checkers->on_message(session_id_, message);
    return owner_.service().on_message(*session_, std::move(message));
  }
  const auto hello = decode<protocol::Hello>(frame);
  if (const auto& members = owner_.members()) send(*members);
  core::Peer peer = peer_of(hello, connection_.route().name());
  if (peer.role == Role::limited) limited_ = {peer.account, owner_.true_time()};
  session_ = owner_.service().on_open(shared_from_this(), std::move(peer), hello);
  respond();
}

void ClientSocket::send(const protocol::ServerFrame& frame) {
  if (closed_ || owner_.ended()) return;
  if (const auto* welcome = std::get_if<protocol::Welcome>(&frame)) session_id_ = welcome->session;
  const auto* message = std::get_if<protocol::ServerMessage>(&frame);
  if (Checkers* checkers = owner_.checkers(); checkers != nullptr && message != nullptr)
    checkers->on_message(session_id_, *message);
  if (limited_ && message != nullptr) owner_.note_message(*limited_, *message);
  connection_.send(to_client, {Packet::Kind::frame, encode(frame)});
}

bool ClientSocket::congested(unsigned /*under_way*/) {
  if (congestion_ == 0 || !dice_.percent(congestion_)) return false;
  owner_.hand_over([self = shared_from_this()] { self->respond(); });
  return true;
}

bool ClientSocket::puts_off_large_reply() {
  if (std::exchange(has_spare_time_, false)) return false;
  if (std::exchange(awaits_spare_time_, true)) return true;
  owner_.hand_over([self = shared_from_this()] {
    self->awaits_spare_time_ = false;
    self->has_spare_time_ = true;
    self->respond();
    self->has_spare_time_ = false;
  });
  return true;
}

void ClientSocket::wake() {
  if (dice_.percent(50)) return respond();
  owner_.hand_over([self = shared_from_this()] { self->respond(); });
}

void ClientSocket::respond() {
  if (session_) owner_.service().respond(*session_);
}

void ClientSocket::close() {
  if (std::exchange(closed_, true) || owner_.ended()) return;
  connection_.send(to_client, {Packet::Kind::close});
}

}  // namespace strake::sim
