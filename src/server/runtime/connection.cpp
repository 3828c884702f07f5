#include "runtime/connection.hpp"

#include <fmt/core.h>
#include <boost/asio/dispatch.hpp>

#include "base/codec.hpp"
#include "model/limits.hpp"
#include "runtime/complaints.hpp"

namespace strake::server {
namespace {

namespace asio = net::asio;

// A message uses its size of the quota, and at least `least_message_cost`.
constexpr std::size_t quota = 1 * limits::mib;
constexpr std::size_t least_message_cost = quota / 32;

constexpr std::size_t most_waiting_weight = 2 * limits::mib;
constexpr std::size_t frames_built_ahead = 4;
constexpr std::size_t deliveries_per_write = 32;
constexpr auto linger_time = std::chrono::seconds(1);

}  // namespace

Connection::Connection(ConnectionId id, Guest guest, const Services& services)
    : id_(id),
      guest_(std::move(guest)),
      services_(services),
      strand_(services.threads.executor_for(id)),
      home_(strand_.get_inner_executor().context().get_executor()),
      linger_(home_.get_executor()) {
  guest_.channel->move_to(home_.get_executor().context());
}

template <class Step>
auto Connection::in_turn(Step step) {
  return [self = shared_from_this(), step](auto... /*error*/) {
    asio::dispatch(self->strand_, std::bind_front(step, self));
  };
}

void Connection::take(core::Outgoing&& outgoing) {
  if (closing_) return;
  scanning_ = outgoing.bulk;
  const std::size_t weight = sizeof(Waiting) + encoded_size(outgoing.frame) + outgoing.status_bytes;
  waiting_weight_ += weight;
  waiting_.push_back({std::move(outgoing), weight});
}

void Connection::take(Resume /*unused*/) {
  paused_ = false;
  read_soon();
}

void Connection::take(Close /*unused*/) {
  if (std::exchange(closing_, true)) return;
  linger_.expires_after(linger_time);
  linger_.async_wait(in_turn(&Connection::finish));
}

void Connection::take(Oust /*unused*/) {
  if (finished_) return;
  complain(guest_.address, "the server has no room for more messages on their way");
  finish();
  services_.core.submit(Closed{id_});
}

bool Connection::may_take_in() const {
  return !closing_ && !paused_ && waiting_weight_ < most_waiting_weight;
}

bool Connection::may_read() const {
  return !watching_ && (may_take_in() || (!closing_ && !hung_up_ && intake_.has_room()));
}

void Connection::read_soon() {
  if (reading_ || !(may_read() || (may_take_in() && intake_.waiting()))) return;
  reading_ = true;
  asio::post(strand_, [self = shared_from_this()] {
    self->reading_ = false;
    self->read();
  });
}

void Connection::read_again() {
  watching_ = false;
  read();
}

void Connection::read() {
  std::vector<Event> events;
  try {
    receive(events);
  } catch (const net::Disconnected&) {
    hung_up_ = true;
    if (!intake_.waiting()) {
      events.emplace_back(Closed{id_});
      finish();
    }
  } catch (const std::bad_alloc&) {
    finish();
    services_.core.submit(Closed{id_});
    return;
  } catch (const Malformed& error) {
    const auto reason = fmt::format("the server cannot accept a message: {}", error.what());
    complain(guest_.address, reason);
    events.emplace_back(Closed{id_});
    take(core::Outgoing{protocol::Failure{protocol::Cause::misuse, reason}});
    take(Close{});
    write();
  }
  if (!events.empty()) services_.core.submit(events);
  if (!finished_ && weigh() && queue_receipt(false)) write();
}

void Connection::receive(std::vector<Event>& events) {
  for (take_in(events); may_read(); take_in(events)) {
    if (auto frame = guest_.channel->receive_frame(limits::client_frame)) {
      intake_.add(std::move(*frame), LeaseClock::now());
      if (const auto heard = intake_.take_heard()) events.emplace_back(Alive{id_, *heard});
    } else {
      if (guest_.channel->trickled(LeaseClock::now())) intake_.note_arriving();
      watching_ = true;
      guest_.channel->when_readable(in_turn(&Connection::read_again));
    }
  }
}

void Connection::take_in(std::vector<Event>& events) {
  while (may_take_in()) {
    const auto frame = intake_.next();
    if (!frame) return;
    const Decoder decoder(*frame, frame->size() / 4 * 3);
    events.emplace_back(Received{id_, decode<protocol::ClientMessage>(decoder)});
    quota_used_ += std::max(frame->size(), least_message_cost);
    if (quota_used_ >= quota) {
      quota_used_ = 0;
      paused_ = true;
      events.emplace_back(Paused{id_});
    }
  }
}

// Sends one slice, and then lets other connections have their turn.
void Connection::write() {
  if (finished_) return;
  queue_receipt(false);
  build_frames();
  read_soon();
  const auto flow = writing_ ? net::Channel::Flow::blocked : guest_.channel->flush();
  if (!weigh() || writing_) return;

  const bool more = building_.empty() ? !waiting_.empty() : building_.front().has_value();
  if (flow == net::Channel::Flow::idle && !more) {
    if (closing_ && building_.empty()) finish();
    return;
  }
  write_later(flow);
}

void Connection::write_later(net::Channel::Flow flow) {
  if (std::exchange(writing_, true)) return;
  if (flow == net::Channel::Flow::blocked) {
    guest_.channel->when_writable(in_turn(&Connection::write_again));
  } else if (scanning_) {
    services_.threads.post_bulk(in_turn(&Connection::write_again));
  } else {
    asio::post(strand_, [self = shared_from_this()] { self->write_again(); });
  }
}

// Frames that come together share a system call.
void Connection::write_after_delivery() {
  if (--deliveries_ == 0 || ++taken_ % deliveries_per_write == 0) write();
}

void Connection::write_again() {
  writing_ = false;
  write();
}

bool Connection::may_build() const {
  if (!services_.pool.tight()) return building_.size() < frames_built_ahead;
  return building_.empty() && guest_.channel->backlog() < net::Channel::slice;
}

void Connection::build_frames() {
  net::Channel& channel = *guest_.channel;
  while (true) {
    if (!building_.empty() && building_.front() && channel.backlog() < net::Channel::slice) {
      queue_receipt(true);
      channel.queue(std::move(*building_.front()));
      building_.pop_front();
      ++frames_passed_;
    } else if (!waiting_.empty() && may_build()) {
      waiting_weight_ -= waiting_.front().weight;
      start_building(std::move(waiting_.front().outgoing));
      waiting_.pop_front();
    } else {
      return;
    }
  }
}

bool Connection::queue_receipt(bool with_message) {
  if (closing_ || guest_.channel->backlog() >= net::Channel::slice) return false;
  auto receipt = intake_.receipt(LeaseClock::now(), with_message);
  if (receipt) guest_.channel->queue(std::move(*receipt));
  return receipt.has_value();
}

void Connection::start_building(core::Outgoing outgoing) {
  const std::uint64_t number = frames_passed_ + building_.size();
  if (building_.emplace_back(services_.readers.try_build(outgoing))) return;
  // A stalled read must not keep the connection, and so its thread, from ending.
  services_.readers.build(
      std::move(outgoing),
      [weak = weak_from_this(), &threads = services_.threads, number](Buffer frame) {
        const auto self = weak.lock();
        if (!self) return;
        asio::post(self->strand_,
                   [self, number, frame = std::move(frame)] { self->take_built(number, frame); });
        threads.wake();
      });
}

void Connection::take_built(std::uint64_t number, Buffer frame) {
  building_[number - frames_passed_] = std::move(frame);
  if (scanning_) write_later(net::Channel::Flow::more);
  write();
}

bool Connection::weigh() {
  std::size_t kept = guest_.channel->arriving() + guest_.channel->backlog() + waiting_weight_;
  kept += intake_.memory();
  for (const std::optional<Buffer>& frame : building_) kept += frame ? frame->size() : 0;
  if (memory_.cover(kept)) return true;
  take(Oust{});
  return false;
}

void Connection::finish() {
  if (std::exchange(finished_, true)) return;
  closing_ = true;
  linger_.cancel();
  memory_.let_go();
  guest_.channel->close();
}

}  // namespace strake::server
