#include "link/line.hpp"

#include <boost/asio/post.hpp>

#include "base/codec.hpp"
#include "link/arrivals.hpp"
#include "link/dialer.hpp"
#include "link/uplink.hpp"
#include "model/limits.hpp"
#include "net/sockets.hpp"

namespace strake::net {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using boost::system::error_code;

// Dating bytes takes a system call, so those that follow others this closely go undated.
constexpr Duration dating_step = 20ms;

}  // namespace

struct Line::Call {
  explicit Call(client::Link::Attempt number) : attempt(number) {}

  // Packets that wait behind a lost one show the link at work as others do. The kernel does not
  // date them, so they count from the look before this.
  void look_for_held_packets() {
    const Time before = std::exchange(looked, LeaseClock::now());
    const std::uint32_t count = arrivals_at(descriptor).out_of_order;
    if (std::exchange(out_of_order, count) == count) return;
    uplink.hear(before);
    trickled = std::max(trickled.value_or(before), before);
  }

  const client::Link::Attempt attempt;
  std::shared_ptr<Dialer> dialer;  // Until it has given the channel.
  std::unique_ptr<Channel> channel;
  Uplink uplink;
  // When a slow link last delivered part of a frame, if the listener has yet to hear of it.
  std::optional<Time> trickled;
  Time looked;
  std::uint32_t out_of_order = 0;
  int descriptor = -1;   // Once it is open.
  bool open = false;     // The server has proved itself.
  bool reading = false;  // Some thread is.
  bool writing = false;  // The reactor will flush.
  bool blocked = false;  // It will once the socket has room.
};

template <class Step>
void Line::contain(const CallPointer& call, Step step) noexcept {
  try {
    try {
      step();
    } catch (const std::exception& error) {
      fail(call, failure_of(address_, error));
    }
  } catch (const std::exception&) {
    fail(call, {protocol::Cause::limit_exceeded, "out of memory"});  // Short enough to need none.
  }
}

template <class Step>
auto Line::during(const CallPointer& call, Step step) {
  return [self = shared_from_this(), call, step]<class... Results>(Results&&... results) {
    if (self->current() != call) return;
    self->contain(call, [&] { std::invoke(step, *self, call, std::forward<Results>(results)...); });
  };
}

template <class Event>
void Line::tell(Event event) {
  const MutexLock lock(listening_);
  if (listener_ != nullptr) event(*listener_);
}

Line::Line(Reactor& reactor, Address address, std::string server_key, Listener& listener)
    : reactor_(reactor),
      address_(std::move(address)),
      server_key_(std::move(server_key)),
      listener_(&listener) {}

void Line::start() {
  ticks_->tick = [weak = weak_from_this()] {
    const auto self = weak.lock();
    return self && self->tick();
  };
  asio::post(reactor_.context, [&ticker = reactor_.ticker, ticks = ticks_] { ticker.add(ticks); });
}

void Line::stop() noexcept {
  {
    const MutexLock listening(listening_);
    const MutexLock lock(mutex_);
    listener_ = nullptr;
    while (call_ && call_->open && call_->channel->flush() == Channel::Flow::more) {
    }
  }
  disconnect();
  rest_until(Time::min());
}

void Line::connect(client::Link::Attempt attempt) {
  const auto call = std::make_shared<Call>(attempt);
  replace_call(call);
  asio::post(reactor_.context, during(call, &Line::look_up));
}

void Line::send(Buffer frame) {
  const MutexLock lock(mutex_);
  if (!call_ || !call_->open) return;
  call_->uplink.add(std::move(frame));
  send_due(call_);
}

void Line::send_due(const CallPointer& call) {
  try {
    for (const Time now = LeaseClock::now(); auto frame = call->uplink.next(now);) {
      call->channel->queue(std::move(*frame));
    }
    if (call->writing || call->channel->flush() == Channel::Flow::idle) return;
    call->writing = true;
    asio::post(reactor_.context, during(call, &Line::write));
  } catch (const std::exception&) {
    call->channel->close();  // Nothing may follow a piece that is missing.
    throw;
  }
}

void Line::disconnect() { replace_call(nullptr); }

void Line::replace_call(CallPointer call) noexcept {
  {
    const MutexLock lock(mutex_);
    call_.swap(call);
  }
  if (call) hang_up(call);
}

// This also ends the wait of a thread in attend(), as far as sockets::shut_down() does.
void Line::hang_up(const CallPointer& call) noexcept {
  try {
    asio::post(reactor_.context, [&socket_watcher = reactor_.socket_watcher, call] {
      socket_watcher.remove(call->descriptor);
      if (const auto dialer = std::exchange(call->dialer, nullptr)) dialer->cancel();
      if (call->channel) call->channel->close();
    });
  } catch (...) {
    // The server is told, at least. The socket watcher keeps the descriptor.
    const MutexLock lock(mutex_);
    if (call->open) sockets::shut_down(call->descriptor);
  }
}

Line::CallPointer Line::current() {
  const MutexLock lock(mutex_);
  return call_;
}

bool Line::tick() noexcept {
  MutexLock lock(mutex_);
  const CallPointer call = call_ && call_->open ? call_ : nullptr;
  if (call) call->look_for_held_packets();
  const Time heard = call ? call->uplink.heard() : Time{};
  const auto link_progress = call ? call->uplink.take_link_progress() : std::nullopt;
  const auto trickled = call ? std::exchange(call->trickled, {}) : std::nullopt;
  const auto waiting = call ? call->uplink.first_waiting() : std::nullopt;
  const Time looked = call ? call->looked : Time{};
  lock.unlock();
  bool listened = false;
  tell([&](Listener& listener) {
    if (call) listener.on_heard(call->attempt, heard);
    if (link_progress)
      listener.on_sending(call->attempt, link_progress->message, link_progress->time);
    if (waiting) listener.on_waiting(call->attempt, *waiting, looked);
    if (trickled) listener.on_receiving(call->attempt, *trickled);
    listener.on_tick();
    listened = true;
  });
  contain(call, [&] {
    const MutexLock again(mutex_);
    if (call && call == call_) send_due(call);
  });
  return listened;
}

void Line::look_up(const CallPointer& call) {
  if (!late_answer_.empty()) return dial(call, std::exchange(late_answer_, {}));
  reactor_.lookups.find(address_, [self = shared_from_this(), call](
                                      error_code error, const Lookups::Endpoints& found) {
    self->contain(call, [&] { self->take_answer(call, error, found); });
  });
}

void Line::take_answer(const CallPointer& call, error_code error, const Lookups::Endpoints& found) {
  if (current() != call) {
    late_answer_ = found;
  } else if (error) {
    // A lookup that lacks a descriptor says that there is no such host. This says why.
    const Socket trial(reactor_.context, tcp::v4());
    throw boost::system::system_error(error);
  } else {
    late_answer_.clear();
    dial(call, found);
  }
}

void Line::dial(const CallPointer& call, const Lookups::Endpoints& endpoints) {
  const auto dialer = call->dialer = std::make_shared<Dialer>(
      reactor_, address_, server_key_,
      Dialer::Outcomes{during(call, &Line::open), during(call, &Line::fail)});
  dialer->start(endpoints);
}

void Line::open(const CallPointer& call, std::unique_ptr<Channel> channel) {
  call->dialer.reset();
  call->channel = std::move(channel);
  call->descriptor = call->channel->withdraw();
  reactor_.socket_watcher.add(call->descriptor, during(call, &Line::serve));
  {
    const MutexLock lock(mutex_);
    call->open = call->reading = true;
  }
  tell([&](Listener& listener) { listener.on_connected(call->attempt); });
  read(call);
  stop_reading(call);
}

void Line::serve(const CallPointer& call) {
  MutexLock lock(mutex_);
  const bool blocked = call->blocked;
  lock.unlock();
  if (blocked) write(call);
  if (const CallPointer reading = start_reading(/*is_watched=*/false)) {
    read(reading);
    stop_reading(reading);
  }
}

bool Line::attend(std::unique_lock<std::mutex>& lock, Duration span) noexcept {
  CallPointer call = start_reading(/*is_watched=*/true);
  if (!call) return false;
  lock.unlock();
  for (const Time until = LeaseClock::now() + span; span > 0s; span = until - LeaseClock::now()) {
    if (!sockets::await_readable(call->descriptor, span) || read(call)) break;
  }
  stop_reading(call);
  call.reset();  // Freeing a channel waits for a fork, which waits for the lock.
  lock.lock();
  return true;
}

Line::CallPointer Line::start_reading(bool is_watched) {
  const MutexLock lock(mutex_);
  if (!call_ || !call_->open || std::exchange(call_->reading, true)) return nullptr;
  if (is_watched) watch_socket(*call_);
  return call_;
}

void Line::stop_reading(const CallPointer& call) {
  const MutexLock lock(mutex_);
  call->reading = false;
  if (call_ == call) watch_socket(*call);
}

bool Line::read(const CallPointer& call) noexcept {
  bool any = false;
  contain(call, [&] {
    while (true) {
      MutexLock lock(mutex_);
      const auto frame = call_ == call ? receive(call) : std::nullopt;
      lock.unlock();
      if (!frame) return;
      any = true;
      tell([&](Listener& listener) { listener.on_frame(call->attempt, frame->bytes()); });
    }
  });
  return any || current() != call;
}

std::optional<Buffer> Line::receive(const CallPointer& call) {
  Channel& channel = *call->channel;
  while (true) {
    const std::uint64_t before = channel.bytes_read();
    auto frame = channel.receive_frame(limits::server_frame);
    if (channel.bytes_read() != before && LeaseClock::now() - call->uplink.heard() > dating_step) {
      call->uplink.hear(arrivals_at(call->descriptor).last);
    }
    if (!frame) {
      if (const Time now = LeaseClock::now(); channel.trickled(now)) call->trickled = now;
      // The next tick reports these, and a timeout may be shorter than a rest.
      if (call->trickled || call->uplink.made_link_progress()) rest_until(Time::min());
      send_due(call);
      return std::nullopt;
    }
    if (frame->kind == protocol::Frame::Kind::message) return std::move(frame->bytes);
    call->uplink.take(decode<protocol::LinkAck>(frame->bytes.bytes()), LeaseClock::now());
  }
}

void Line::write(const CallPointer& call) {
  const MutexLock lock(mutex_);
  const Channel::Flow flow = call->channel->flush();
  call->writing = flow != Channel::Flow::idle;
  call->blocked = flow == Channel::Flow::blocked;
  if (flow == Channel::Flow::more) asio::post(reactor_.context, during(call, &Line::write));
  if (call->blocked) watch_socket(*call);
}

void Line::watch_socket(const Call& call) {
  reactor_.socket_watcher.expect(call.descriptor,
                                 {.reading = !call.reading, .writing = call.blocked});
}

void Line::fail(const CallPointer& call, const protocol::Failure& why) noexcept {
  {
    const MutexLock lock(mutex_);
    if (call_ != call) return;
    call_ = nullptr;
  }
  hang_up(call);
  tell([&](Listener& listener) { listener.on_closed(call->attempt, why); });
}

}  // namespace strake::net
