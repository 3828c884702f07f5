#include "net/line.hpp"

#include <poll.h>

#include <fmt/core.h>
#include <boost/asio/connect.hpp>
#include <boost/asio/post.hpp>

#include "base/codec.hpp"
#include "model/limits.hpp"
#include "net/uplink.hpp"

namespace strake::net {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using boost::system::error_code;
using protocol::Cause;

// Starting afresh finds a restarted server sooner than TCP's ever longer pauses would.
constexpr auto time_to_reach = 3s;
constexpr auto time_to_shake_hands = 20s;

}  // namespace

struct Line::Call {
  Call(asio::io_context& context, client::Link::Attempt number)
      : attempt(number), resolver(context), socket(context) {}

  const client::Link::Attempt attempt;
  tcp::resolver resolver;
  Socket socket;  // Until the channel takes it.
  Time deadline = never;

  std::optional<Channel> channel;
  Uplink uplink;
  int descriptor = -1;   // Once it is open.
  bool open = false;     // The server has proved itself.
  bool reading = false;  // Some thread is.
  bool writing = false;  // The reactor will flush.
  bool blocked = false;  // It will once the socket has room.
};

template <class... Results, class Step>
auto Line::during(const CallPointer& call, Step step) {
  return [self = shared_from_this(), call, step](const Results&... results) {
    if (self->current() == call) std::invoke(step, *self, call, results...);
  };
}

template <class Event>
void Line::tell(Event event) {
  const std::scoped_lock lock(listening_);
  if (listener_ != nullptr) event(*listener_);
}

Line::Line(Reactor& reactor, Address address, std::string server_key)
    : reactor_(reactor), address_(std::move(address)), server_key_(std::move(server_key)) {}

void Line::start(Listener& listener) {
  listener_ = &listener;
  ticks_->tick = [weak = weak_from_this()] {
    const auto self = weak.lock();
    return self && self->tick();
  };
  asio::post(reactor_.context, [&ticker = reactor_.ticker, ticks = ticks_] { ticker.add(ticks); });
}

void Line::stop() {
  {
    const std::scoped_lock lock(listening_, mutex_);
    listener_ = nullptr;
    while (call_ && call_->open && call_->channel->flush() == Channel::Flow::more) {
    }
  }
  disconnect();
  rest_until(Time::min());
}

void Line::connect(client::Link::Attempt attempt) {
  const auto call = std::make_shared<Call>(reactor_.context, attempt);
  replace_call(call);
  asio::post(reactor_.context, during(call, &Line::resolve));
}

void Line::send(Buffer frame) {
  const std::scoped_lock lock(mutex_);
  if (!call_ || !call_->open) return;
  call_->uplink.add(std::move(frame));
  send_due(call_);
}

void Line::send_due(const CallPointer& call) {
  for (const Time now = LeaseClock::now(); auto frame = call->uplink.next(now);) {
    call->channel->queue(std::move(*frame));
  }
  if (call->writing || call->channel->flush() == Channel::Flow::idle) return;
  call->writing = true;
  asio::post(reactor_.context, during(call, &Line::write));
}

void Line::disconnect() { replace_call(nullptr); }

void Line::replace_call(CallPointer call) {
  {
    const std::scoped_lock lock(mutex_);
    call_.swap(call);
  }
  if (call) hang_up(std::move(call));
}

// This also ends the wait of a thread in attend().
void Line::hang_up(CallPointer call) {
  asio::post(reactor_.context, [&sentry = reactor_.sentry, call = std::move(call)] {
    sentry.remove(call->descriptor);
    error_code ignored;
    std::ignore = call->socket.close(ignored);
    if (call->channel) call->channel->close();
  });
}

Line::CallPointer Line::current() {
  const std::scoped_lock lock(mutex_);
  return call_;
}

bool Line::tick() {
  const CallPointer call = current();
  if (call && call->deadline <= LeaseClock::now()) lose(call, "it does not answer");
  std::unique_lock lock(mutex_);
  const Time heard = call ? call->uplink.heard() : Time{};
  lock.unlock();
  bool listened = false;
  tell([&](Listener& listener) {
    if (call) listener.on_heard(call->attempt, heard);
    listener.on_tick();
    listened = true;
  });
  lock.lock();
  if (call_ && call_->open) send_due(call_);
  return listened;
}

void Line::resolve(const CallPointer& call) {
  error_code not_numeric;
  const auto numeric = asio::ip::make_address(address_.host, not_numeric);
  if (!not_numeric) {  // It need not queue behind other lines' names.
    reach(call, {{numeric, address_.port}});
    return;
  }
  call->resolver.async_resolve(address_.host, std::to_string(address_.port),
                               tcp::resolver::numeric_service,
                               during<error_code, tcp::resolver::results_type>(
                                   call, [](Line& line, const CallPointer& call, error_code error,
                                            const tcp::resolver::results_type& found) {
                                     if (error) {
                                       line.lose(call, error.message());
                                     } else {
                                       line.reach(call, {found.begin(), found.end()});
                                     }
                                   }));
}

void Line::reach(const CallPointer& call, const std::vector<tcp::endpoint>& endpoints) {
  call->deadline = LeaseClock::now() + time_to_reach;
  asio::async_connect(call->socket, endpoints,
                      during<error_code, tcp::endpoint>(
                          call, [](Line& line, const CallPointer& call, error_code error,
                                   const tcp::endpoint& /*reached*/) {
                            if (error) {
                              line.lose(call, error.message());
                              return;
                            }
                            call->deadline = LeaseClock::now() + time_to_shake_hands;
                            // Asio goes on watching for room to write until the socket is
                            // registered afresh.
                            call->channel.emplace(line.reactor_.tls, std::move(call->socket));
                            call->channel->move_to(line.reactor_.context);
                            // A recovering server leaves it waiting, with nothing to resend. If
                            // that server loses power again, only a probe finds out.
                            call->channel->probe_silence(true);
                            line.shake_hands(call);
                          }));
}

void Line::shake_hands(const CallPointer& call) {
  try {
    if (!call->channel->handshake()) {
      call->channel->when_readable(during(call, &Line::shake_hands));
      return;
    }
  } catch (const Disconnected& error) {
    lose(call, fmt::format("the TLS handshake failed: {}", error.what()));
    return;
  }
  if (call->channel->server_key() != server_key_) {
    fail(call, Cause::denied,
         fmt::format("the server at {} is not the one that the URL names: its key differs; check "
                     "the address, or get a new URL from `strake url DIR`",
                     address_.to_string()));
    return;
  }
  open(call);
}

void Line::open(const CallPointer& call) {
  call->deadline = never;
  call->channel->probe_silence(false);
  call->descriptor = call->channel->withdraw();
  try {
    reactor_.sentry.add(call->descriptor, during(call, &Line::serve));
  } catch (const std::system_error& error) {
    lose(call, error.what());
    return;
  }
  {
    const std::scoped_lock lock(mutex_);
    call->open = call->reading = true;
  }
  tell([&](Listener& listener) { listener.on_connected(call->attempt); });
  read(call);
  stop_reading(call);
}

void Line::serve(const CallPointer& call) {
  std::unique_lock lock(mutex_);
  const bool blocked = call->blocked;
  lock.unlock();
  if (blocked) write(call);
  if (const CallPointer reading = start_reading()) {
    read(reading);
    stop_reading(reading);
  }
}

bool Line::attend(std::unique_lock<std::mutex>& lock, Duration span) noexcept {
  const CallPointer call = start_reading();
  if (!call) return false;
  lock.unlock();
  pollfd socket{.fd = call->descriptor, .events = POLLIN};
  for (const Time until = LeaseClock::now() + span; span > 0s; span = until - LeaseClock::now()) {
    const timespec timeout{span / 1s, (span % 1s).count()};
    if (ppoll(&socket, 1, &timeout, nullptr) <= 0 || read(call)) break;
  }
  stop_reading(call);
  lock.lock();
  return true;
}

Line::CallPointer Line::start_reading() {
  const std::scoped_lock lock(mutex_);
  if (!call_ || !call_->open || std::exchange(call_->reading, true)) return nullptr;
  post_sentry(*call_);
  return call_;
}

void Line::stop_reading(const CallPointer& call) {
  const std::scoped_lock lock(mutex_);
  call->reading = false;
  if (call_ == call) post_sentry(*call);
}

bool Line::read(const CallPointer& call) {
  for (bool any = false;; any = true) {
    std::optional<Buffer> frame;
    try {
      const std::scoped_lock lock(mutex_);
      if (call_ != call) return true;
      frame = receive(call);
    } catch (const std::runtime_error& error) {
      lose(call, error.what());
      return true;
    }
    if (!frame) return any;
    tell([&](Listener& listener) { listener.on_frame(call->attempt, frame->bytes()); });
  }
}

std::optional<Buffer> Line::receive(const CallPointer& call) {
  Channel& channel = *call->channel;
  while (true) {
    const std::uint64_t before = channel.bytes_read();
    auto frame = channel.receive_frame(limits::server_frame);
    if (channel.bytes_read() != before) call->uplink.hear(LeaseClock::now());
    if (!frame) {
      send_due(call);
      return std::nullopt;
    }
    if (frame->kind == protocol::Frame::Kind::message) return std::move(frame->bytes);
    call->uplink.take(decode<protocol::Receipt>(frame->bytes.bytes()), LeaseClock::now());
  }
}

void Line::write(const CallPointer& call) {
  const std::scoped_lock lock(mutex_);
  const Channel::Flow flow = call->channel->flush();
  call->writing = flow != Channel::Flow::idle;
  call->blocked = flow == Channel::Flow::blocked;
  if (flow == Channel::Flow::more) asio::post(reactor_.context, during(call, &Line::write));
  if (call->blocked) post_sentry(*call);
}

void Line::post_sentry(const Call& call) {
  reactor_.sentry.expect(call.descriptor, {.reading = !call.reading, .writing = call.blocked});
}

void Line::lose(const CallPointer& call, std::string_view reason) {
  fail(call, Cause::unavailable,
       fmt::format("no connection to the server at {} ({}); check that `strake serve` is running "
                   "there",
                   address_.to_string(), reason));
}

void Line::fail(const CallPointer& call, Cause cause, const std::string& message) {
  {
    const std::scoped_lock lock(mutex_);
    if (call_ != call) return;
    call_ = nullptr;
  }
  hang_up(call);
  tell([&](Listener& listener) { listener.on_closed(call->attempt, {cause, message}); });
}

}  // namespace strake::net
