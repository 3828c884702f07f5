#include "runtime/cluster/wire.hpp"

#include <netinet/ip.h>

#include <boost/asio/post.hpp>

#include "base/codec.hpp"

namespace strake::server {
namespace {

// TCP's retries grow far apart, so once a fault has passed, a new connection is quicker.
constexpr unsigned longest_unacknowledged_ms = 1500;

}  // namespace

template <class Step>
auto Wire::then(Step step) {
  return [weak = weak_from_this(), step](auto... results) {
    if (const auto wire = weak.lock()) std::invoke(step, *wire, std::move(results)...);
  };
}

void Wire::dial(const net::Address& address, std::string key, Buffer greeting) {
  key_ = std::move(key);
  greeting_ = std::move(greeting);
  call_ = net::Call::start(
      context_, address, then([](Wire& wire, boost::system::error_code error, net::Socket socket) {
        error ? wire.end(error.message()) : wire.begin(std::move(socket));
      }));
}

void Wire::begin(net::Socket socket) {
  const int descriptor = socket.native_handle();
  channel_.emplace(tls_, std::move(socket));
  setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &longest_unacknowledged_ms,
             sizeof longest_unacknowledged_ms);
  // On a full link, heartbeats and the log then pass the replies to clients.
  constexpr int urgent = IPTOS_LOWDELAY;
  setsockopt(descriptor, IPPROTO_IP, IP_TOS, &urgent, sizeof urgent);
  net::asio::post(context_, then(&Wire::read));
}

void Wire::read() {
  try {
    if (!ready_ && channel_->handshake()) {
      if (greeting_ && channel_->server_key() != key_) return end("it has another database's key");
      ready_ = true;
      if (greeting_) send(*std::exchange(greeting_, std::nullopt));
    }
    while (ready_) {
      auto frame = channel_->receive(frame_limit_);
      if (!frame) break;
      events_.on_frame(std::move(*frame));
    }
    channel_->when_readable(then(&Wire::read));
  } catch (const net::Disconnected& error) {
    end(error.what());
  } catch (const Malformed& error) {
    end(std::string("a message is malformed: ") + error.what());
  }
}

void Wire::send(Buffer frame) {
  if (!ready_) return;
  channel_->queue(std::move(frame));
  if (!write_is_due_) write();
}

// One slice at a time, so that a copy of the database holds up no commit.
void Wire::note(net::Channel::Flow flow) {
  write_is_due_ = flow != net::Channel::Flow::idle;
  if (flow == net::Channel::Flow::more) net::asio::post(context_, then(&Wire::write));
  if (flow == net::Channel::Flow::blocked) channel_->when_writable(then(&Wire::write));
}

void Wire::end(const std::string& reason) {
  ended_ = true;
  ready_ = false;
  events_.on_end(reason);
}

}  // namespace strake::server
