#include "link/line.hpp"

#include <boost/asio/post.hpp>
#include <strake/errors.hpp>

#include "link/dialer.hpp"
#include "model/limits.hpp"

namespace strake::net {

using namespace std::chrono_literals;

struct Line::Call {
  explicit Call(Attempt number) : attempt(number) {}

  const Attempt attempt;
  Address address;
  std::shared_ptr<Dialer> dialer;  // The reactor's.

  std::unique_ptr<Channel> channel;  // Once the server has proved itself.
  std::unique_ptr<Lookout> lookout;  // Likewise.
  std::atomic<bool> over = false;
  bool reading = false;  // Some thread is.
  int reads_owed = 0;    // That empty the socket, before the sentry can be relied on again.
  bool writing = false;  // The reactor will flush.
  bool blocked = false;  // It will once the socket has room.
};

template <class Step>
auto Line::during(const CallPointer& call, Step step) {
  return [self = shared_from_this(), call, step]<class... Results>(Results&&... results) {
    if (!call->over) std::invoke(step, *self, call, std::forward<Results>(results)...);
  };
}

template <class Event>
void Line::tell(Event event) {
  const std::scoped_lock lock(listening_);
  if (listener_ != nullptr) event(*listener_);
}

Line::Line(Reactor& reactor, std::string server_key)
    : reactor_(reactor), server_key_(std::move(server_key)) {}

void Line::start(Listener& listener) {
  listener_ = &listener;
  ticks_->tick = [weak = weak_from_this()] {
    const auto self = weak.lock();
    return self && self->tick();
  };
  asio::post(reactor_.context, [&ticker = reactor_.ticker, ticks = ticks_] { ticker.add(ticks); });
}

void Line::stop() {
  const std::scoped_lock lock(listening_, mutex_);
  listener_ = nullptr;
  while (!calls_.empty()) {
    const CallPointer call = calls_.back();
    while (call->channel && call->channel->flush() == Channel::Flow::more) {
    }
    end(call);
  }
  rest_until(Time::min());
}

void Line::dial(Attempt attempt, std::string address) {
  const std::scoped_lock lock(mutex_);
  asio::post(reactor_.context,
             during(calls_.emplace_back(std::make_shared<Call>(attempt)),
                    [address = std::move(address)](Line& line, const CallPointer& call) {
                      line.start_dialer(call, address);
                    }));
}

void Line::send(Attempt attempt, Buffer frame) {
  const std::scoped_lock lock(mutex_);
  const CallPointer call = find(attempt);
  if (!call || !call->channel) return;
  call->channel->queue(std::move(frame));
  if (call->writing || call->channel->flush() == Channel::Flow::idle) return;
  call->writing = true;
  asio::post(reactor_.context, during(call, &Line::write));
}

void Line::hang_up(Attempt attempt) {
  const std::scoped_lock lock(mutex_);
  if (CallPointer call = find(attempt)) end(std::move(call));
}

Line::CallPointer Line::find(Attempt attempt) const {
  const auto found = std::ranges::find(calls_, attempt, &Call::attempt);
  return found != calls_.end() ? *found : nullptr;
}

// This also ends the wait of a thread in attend().
void Line::end(CallPointer call) {
  call->over = true;
  std::erase(calls_, call);
  asio::post(reactor_.context, [&sentry = reactor_.sentry, call = std::move(call)] {
    if (call->dialer) std::exchange(call->dialer, nullptr)->cancel();
    if (!call->channel) return;
    sentry.remove(call->channel->descriptor());
    call->channel->close();
  });
}

bool Line::tick() {
  bool heard = false;
  tell([&](Listener& listener) {
    listener.on_tick();
    heard = true;
  });
  return heard;
}

void Line::start_dialer(const CallPointer& call, const std::string& address) {
  try {
    call->address = Address::parse(address);
  } catch (const Misuse&) {
    return fail(call, {protocol::Cause::unavailable, "a member gave this malformed address"});
  }
  call->dialer = std::make_shared<Dialer>(
      reactor_, call->address, server_key_,
      Dialer::Outcomes{during(call, &Line::open), during(call, &Line::fail)});
  call->dialer->start();
}

void Line::open(const CallPointer& call, std::unique_ptr<Channel> channel) {
  const int socket = channel->withdraw();
  auto lookout = std::make_unique<Lookout>(socket);
  reactor_.sentry.add(socket, during(call, &Line::on_ready));
  {
    const std::scoped_lock lock(mutex_);
    call->channel = std::move(channel);
    call->lookout = std::move(lookout);
    call->reading = true;
  }
  tell([&](Listener& listener) { listener.on_connected(call->attempt); });
  read(call);
  stop_reading(call);
}

void Line::on_ready(const CallPointer& call) {
  std::unique_lock lock(mutex_);
  call->reads_owed = 2;  // The end of the stream may be right behind the bytes.
  const bool blocked = call->blocked;
  lock.unlock();
  if (blocked) write(call);
  serve(call);
}

void Line::serve(const CallPointer& call) {
  if (const std::scoped_lock lock(mutex_); !start_reading(*call)) return;
  read(call);
  stop_reading(call);
}

// NOLINTNEXTLINE(bugprone-exception-escape): a frame that is half taken must end the process.
bool Line::attend(std::unique_lock<std::mutex>& lock, Duration span) noexcept {
  CallPointer call;
  {
    const std::scoped_lock own(mutex_);
    if (calls_.empty() || !start_reading(*calls_.front())) return false;
    call = calls_.front();
  }
  lock.unlock();
  for (const Time until = LeaseClock::now() + span; span > 0s; span = until - LeaseClock::now()) {
    const bool readable = call->lookout->wait(span);
    if (read(call) || !readable) break;
  }
  stop_reading(call);
  lock.lock();
  return true;
}

bool Line::start_reading(Call& call) {
  return !call.over && call.channel && !std::exchange(call.reading, true);
}

// The sentry says nothing more of bytes that have come already. If there are many, they take their
// turn on the reactor's thread.
void Line::stop_reading(const CallPointer& call) {
  std::unique_lock lock(mutex_);
  while (!call->over && call->reads_owed > 0 && call->channel->drained()) {
    lock.unlock();
    read(call);
    lock.lock();
  }
  call->reading = false;
  if (!call->over && !call->channel->drained()) {
    asio::post(reactor_.context, during(call, &Line::serve));
  }
}

bool Line::read(const CallPointer& call) {
  for (bool any = false;; any = true) {
    std::optional<Buffer> frame;
    try {
      const std::scoped_lock lock(mutex_);
      if (call->over) return true;
      frame = call->channel->receive(limits::server_frame);
      if (!any && call->reads_owed > 0 && call->channel->drained()) --call->reads_owed;
    } catch (const std::runtime_error& error) {
      fail(call, no_connection(call->address, error.what()));
      return true;
    }
    if (!frame) return any;
    tell([&](Listener& listener) { listener.on_frame(call->attempt, frame->bytes()); });
  }
}

void Line::write(const CallPointer& call) {
  const std::scoped_lock lock(mutex_);
  const Channel::Flow flow = call->channel->flush();
  call->writing = flow != Channel::Flow::idle;
  call->blocked = flow == Channel::Flow::blocked;
  if (flow == Channel::Flow::more) asio::post(reactor_.context, during(call, &Line::write));
}

void Line::fail(const CallPointer& call, const protocol::Failure& why) {
  {
    const std::scoped_lock lock(mutex_);
    if (call->over) return;
    end(call);
  }
  tell([&](Listener& listener) { listener.on_closed(call->attempt, why); });
}

}  // namespace strake::net
