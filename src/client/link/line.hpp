#pragma once
#include <memory>
#include <mutex>

#include "engine/link.hpp"
#include "link/reactors.hpp"
#include "net/channel.hpp"
#include "net/url.hpp"

namespace strake::net {

// A client's connections: its session's, and those that are looking for a server. See client::Link
// for the public calls' contract. Everything else runs on the reactor's thread, except that a
// thread in attend() reads in its place.
class Line : public std::enable_shared_from_this<Line> {
 public:
  using Listener = client::Link::Listener;
  using Attempt = client::Link::Attempt;

  Line(Reactor& reactor, std::string server_key);

  void start(Listener& listener);
  void stop();
  void dial(Attempt attempt, std::string address);
  void send(Attempt attempt, Buffer frame);
  void hang_up(Attempt attempt);
  void rest_until(Time time) { ticks_->resting_until.store(time, std::memory_order_relaxed); }
  // Unlocks, and passes the oldest connection's frames to the listener on this thread, until there
  // has been one, the connection has ended or `span` has passed. False if it is not open, or is
  // being read already.
  [[nodiscard]] bool attend(std::unique_lock<std::mutex>& lock, Duration span) noexcept;

 private:
  struct Call;  // One attempt.
  using CallPointer = std::shared_ptr<Call>;

  bool tick();
  void start_dialer(const CallPointer& call, const std::string& address);
  void open(const CallPointer& call, std::unique_ptr<Channel> channel);
  void on_ready(const CallPointer& call);
  void serve(const CallPointer& call);
  // One thread at a time reads, between these two. read() says whether anything came of it.
  [[nodiscard]] static bool start_reading(Call& call);
  void stop_reading(const CallPointer& call);
  bool read(const CallPointer& call);
  void write(const CallPointer& call);
  void fail(const CallPointer& call, const protocol::Failure& why);
  void end(CallPointer call);
  [[nodiscard]] CallPointer find(Attempt attempt) const;

  // Makes `step` into a handler that keeps the line alive and does nothing once `call` is over.
  template <class Step>
  auto during(const CallPointer& call, Step step);
  template <class Event>
  void tell(Event event);

  Reactor& reactor_;
  const std::string server_key_;
  const std::shared_ptr<Ticker::Subscriber> ticks_ = std::make_shared<Ticker::Subscriber>();

  std::mutex listening_;  // Held while the listener runs.
  Listener* listener_ = nullptr;

  // Guards the calls and the use of their channels. Never held around the listener. It is needed by
  // start_reading(), end() and find().
  std::mutex mutex_;
  std::vector<CallPointer> calls_;  // Oldest first.
};

}  // namespace strake::net
