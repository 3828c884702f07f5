#pragma once
#include <memory>
#include <mutex>

#include <boost/asio/steady_timer.hpp>

#include "client/link.hpp"
#include "net/channel.hpp"
#include "net/reactors.hpp"
#include "net/url.hpp"

namespace strake::net {

// A client's connections to one server, one attempt after another. See client::Link for the public
// calls' contract. Everything else runs on the reactor's thread.
class Line : public std::enable_shared_from_this<Line> {
 public:
  using Listener = client::Link::Listener;

  Line(Reactor& reactor, Address address, std::string server_key);

  void start(Listener& listener);
  void stop();
  void connect(client::Link::Attempt attempt);
  void send(Buffer frame);
  void disconnect();

 private:
  struct Call;  // One attempt.
  using CallPointer = std::shared_ptr<Call>;

  void replace_call(CallPointer call);
  void tick();
  void resolve(const CallPointer& call);
  void reach(const CallPointer& call, const std::vector<asio::ip::tcp::endpoint>& endpoints);
  void shake_hands(const CallPointer& call);
  void read(const CallPointer& call);
  void write(const CallPointer& call);
  void fail(const CallPointer& call, protocol::Cause cause, const std::string& message);
  void lose(const CallPointer& call, std::string_view reason);
  [[nodiscard]] CallPointer current();

  // Makes `step` into a handler that keeps the line alive and does nothing once `call` is over.
  template <class... Results, class Step>
  auto during(const CallPointer& call, Step step);
  template <class Event>
  void tell(Event event);

  Reactor& reactor_;
  const Address address_;
  const std::string server_key_;
  asio::steady_timer ticker_;

  std::mutex listening_;  // Held while the listener runs, and taken only by stop() besides.
  Listener* listener_ = nullptr;

  std::mutex mutex_;  // Guards `call_` and the use of its channel. Never held around the listener.
  CallPointer call_;
};

}  // namespace strake::net
