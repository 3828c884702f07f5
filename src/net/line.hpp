#pragma once
#include <memory>
#include <mutex>

#include "client/link.hpp"
#include "net/channel.hpp"
#include "net/reactors.hpp"
#include "net/url.hpp"

namespace strake::net {

// A client's connections to one server, one attempt after another. See client::Link for the public
// calls' contract. Everything else runs on the reactor's thread, except that a thread in
// attend() reads in its place.
class Line : public std::enable_shared_from_this<Line> {
 public:
  using Listener = client::Link::Listener;

  Line(Reactor& reactor, Address address, std::string server_key);

  void start(Listener& listener);
  void stop();
  void connect(client::Link::Attempt attempt);
  void send(Buffer frame);
  void disconnect();
  void rest_until(Time time) { ticks_->resting_until.store(time, std::memory_order_relaxed); }
  // Unlocks, and passes frames to the listener on this thread until there has been one, the
  // connection has ended or `span` has passed. False if it is not open, or is being read already.
  [[nodiscard]] bool attend(std::unique_lock<std::mutex>& lock, Duration span) noexcept;

 private:
  struct Call;  // One attempt.
  using CallPointer = std::shared_ptr<Call>;

  void replace_call(CallPointer call);
  void hang_up(CallPointer call);
  bool tick();
  void resolve(const CallPointer& call);
  void reach(const CallPointer& call, const std::vector<asio::ip::tcp::endpoint>& endpoints);
  void shake_hands(const CallPointer& call);
  void open(const CallPointer& call);
  void serve(const CallPointer& call);
  // One thread at a time reads, between these two. read() says whether anything came of it.
  [[nodiscard]] CallPointer start_reading();
  void stop_reading(const CallPointer& call);
  bool read(const CallPointer& call);
  // The next message that has come whole. Needs `mutex_`.
  [[nodiscard]] std::optional<Buffer> receive(const CallPointer& call);
  // Sends what the uplink has ready. Needs `mutex_`.
  void send_due(const CallPointer& call);
  void write(const CallPointer& call);
  // Tells the sentry what the reactor is to do next. Needs `mutex_`.
  void post_sentry(const Call& call);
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
  const std::shared_ptr<Ticker::Subscriber> ticks_ = std::make_shared<Ticker::Subscriber>();

  std::mutex listening_;  // Held while the listener runs.
  Listener* listener_ = nullptr;

  std::mutex mutex_;  // Guards `call_` and the use of its channel. Never held around the listener.
  CallPointer call_;
};

}  // namespace strake::net
