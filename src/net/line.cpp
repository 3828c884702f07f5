#include "net/line.hpp"

#include <fmt/core.h>
#include <boost/asio/connect.hpp>
#include <boost/asio/post.hpp>

#include "base/codec.hpp"
#include "model/limits.hpp"
#include "net/crypto.hpp"

namespace strake::net {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using boost::system::error_code;
using protocol::Cause;

constexpr auto tick_interval = 50ms;
// Lines tick in a few groups: not all at once, and not each with a wake-up of its own.
constexpr int tick_groups = 10;

// Starting afresh finds a restarted server sooner than TCP's ever longer pauses would.
constexpr auto time_to_reach = 3s;
constexpr auto time_to_shake_hands = 20s;

}  // namespace

struct Line::Call {
  Call(asio::io_context& context, client::Link::Attempt number)
      : attempt(number), resolver(context), socket(context) {}

  void close() {
    error_code ignored;
    std::ignore = socket.close(ignored);
    if (channel) channel->close();
  }

  const client::Link::Attempt attempt;
  tcp::resolver resolver;
  Socket socket;  // Until the channel takes it.
  Time deadline = never;

  std::optional<Channel> channel;
  bool open = false;     // The server has proved itself.
  bool writing = false;  // The reactor will flush.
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
    : reactor_(reactor),
      address_(std::move(address)),
      server_key_(std::move(server_key)),
      ticker_(reactor.context) {}

void Line::start(Listener& listener) {
  listener_ = &listener;
  const auto now = asio::steady_timer::clock_type::now();
  const auto group = static_cast<int>(random_number() % tick_groups);
  ticker_.expires_at(now - now.time_since_epoch() % tick_interval +
                     group * tick_interval / tick_groups);
  asio::post(reactor_.context, [self = shared_from_this()] { self->tick(); });
}

void Line::stop() {
  {
    const std::scoped_lock lock(listening_, mutex_);
    listener_ = nullptr;
    while (call_ && call_->open && call_->channel->flush() == Channel::Flow::more) {
    }
  }
  disconnect();
}

void Line::connect(client::Link::Attempt attempt) {
  const auto call = std::make_shared<Call>(reactor_.context, attempt);
  replace_call(call);
  asio::post(reactor_.context, during(call, &Line::resolve));
}

void Line::send(Buffer frame) {
  const std::scoped_lock lock(mutex_);
  if (!call_ || !call_->open) return;
  call_->channel->queue(std::move(frame));
  if (call_->writing || call_->channel->flush() == Channel::Flow::idle) return;
  call_->writing = true;
  asio::post(reactor_.context, during(call_, &Line::write));
}

void Line::disconnect() { replace_call(nullptr); }

void Line::replace_call(CallPointer call) {
  {
    const std::scoped_lock lock(mutex_);
    call_.swap(call);
  }
  if (call) asio::post(reactor_.context, [old = std::move(call)] { old->close(); });
}

Line::CallPointer Line::current() {
  const std::scoped_lock lock(mutex_);
  return call_;
}

void Line::tick() {
  if (const auto call = current(); call && call->deadline <= LeaseClock::now()) {
    lose(call, "it does not answer");
  }
  tell([this](Listener& listener) {
    listener.on_tick();
    const auto late = asio::steady_timer::clock_type::now() - ticker_.expiry();
    ticker_.expires_at(ticker_.expiry() + (late / tick_interval + 1) * tick_interval);
    ticker_.async_wait([self = shared_from_this()](error_code /*error*/) { self->tick(); });
  });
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
  call->deadline = never;
  call->channel->probe_silence(false);
  {
    const std::scoped_lock lock(mutex_);
    call->open = true;
  }
  tell([&](Listener& listener) { listener.on_connected(call->attempt); });
  read(call);
}

void Line::read(const CallPointer& call) {
  while (true) {
    std::optional<Buffer> frame;
    try {
      const std::scoped_lock lock(mutex_);
      if (call_ != call) return;
      frame = call->channel->receive(limits::server_frame);
    } catch (const std::runtime_error& error) {
      lose(call, error.what());
      return;
    }
    if (!frame) break;
    tell([&](Listener& listener) { listener.on_frame(call->attempt, frame->bytes()); });
  }
  call->channel->when_readable(during(call, &Line::read));
}

void Line::write(const CallPointer& call) {
  const std::scoped_lock lock(mutex_);
  switch (call->channel->flush()) {
    case Channel::Flow::idle: call->writing = false; break;
    case Channel::Flow::more: asio::post(reactor_.context, during(call, &Line::write)); break;
    case Channel::Flow::blocked: call->channel->when_writable(during(call, &Line::write)); break;
  }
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
  call->close();
  tell([&](Listener& listener) { listener.on_closed(call->attempt, {cause, message}); });
}

}  // namespace strake::net
