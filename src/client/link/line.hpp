#pragma once
#include <memory>

#include "base/mutex.hpp"
#include "engine/connection/link.hpp"
#include "link/reactors.hpp"
#include "net/channel.hpp"
#include "net/url.hpp"

namespace strake::net {

// A client's connections to one server, one attempt after another. See client::Link for the public
// calls' contract. Everything else runs on the reactor's thread, except that a thread in
// attend() reads in its place. Whatever fails, even an allocation, ends only the attempt.
class Line : public std::enable_shared_from_this<Line> {
 public:
  using Listener = client::Link::Listener;

  Line(Reactor& reactor, Address address, std::string server_key, Listener& listener);

  // It takes no lock, so the listener may hold its own.
  void start();
  void stop() noexcept;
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

  void replace_call(CallPointer call) noexcept;
  void hang_up(const CallPointer& call) noexcept;
  bool tick() noexcept;
  void look_up(const CallPointer& call);
  void take_answer(const CallPointer& call, boost::system::error_code error,
                   const Lookups::Endpoints& found);
  void dial(const CallPointer& call, const Lookups::Endpoints& endpoints);
  void open(const CallPointer& call, std::unique_ptr<Channel> channel);
  void serve(const CallPointer& call);
  // One thread at a time reads, between these two. read() says whether anything came of it.
  // The socket watcher stops by itself once it has reported the socket.
  [[nodiscard]] CallPointer start_reading(bool is_watched);
  void stop_reading(const CallPointer& call);
  bool read(const CallPointer& call) noexcept;
  // The next message that has come whole.
  [[nodiscard]] std::optional<Buffer> receive(const CallPointer& call) STRAKE_REQUIRES(mutex_);
  // Sends what the uplink has ready.
  void send_due(const CallPointer& call) STRAKE_REQUIRES(mutex_);
  void write(const CallPointer& call);
  // Tells the socket watcher what the reactor is to do next.
  void watch_socket(const Call& call) STRAKE_REQUIRES(mutex_);
  void fail(const CallPointer& call, const protocol::Failure& why) noexcept;
  // Runs `step`, and ends the call if it throws.
  template <class Step>
  void contain(const CallPointer& call, Step step) noexcept;
  [[nodiscard]] CallPointer current();

  // Makes `step` into a handler that keeps the line alive and does nothing once `call` is over.
  template <class Step>
  auto during(const CallPointer& call, Step step);
  template <class Event>
  void tell(Event event);

  Reactor& reactor_;
  const Address address_;
  const std::string server_key_;
  const std::shared_ptr<Ticker::Subscriber> ticks_ = std::make_shared<Ticker::Subscriber>();

  // The answer to a lookup that outlasted its attempt, for the next. Only the reactor uses it.
  Lookups::Endpoints late_answer_;

  Mutex listening_;  // Held while the listener runs.
  Listener* listener_ STRAKE_GUARDED_BY(listening_) = nullptr;

  Mutex mutex_;  // Guards `call_` and the use of its channel. Never held around the listener.
  CallPointer call_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::net
