#include "runtime/connection.hpp"

#include <fmt/core.h>

#include "model/limits.hpp"
#include "runtime/complaints.hpp"
#include "runtime/link_figures.hpp"
#include "runtime/service_host.hpp"

namespace strake::server {
namespace {

using Flow = net::Channel::Flow;

constexpr std::size_t messages_per_turn = 4;
constexpr std::size_t most_pages_in_front = 32;

// A reply that follows pages waits for these to cross the link, and for the rest of their frame.
constexpr int most_unsent_in_kernel = 32 * limits::kib;
// A fast link has this much left to send while the next pages are built.
constexpr std::size_t most_backlog_to_build = 4 * net::Channel::slice;
constexpr std::size_t most_waiting_weight = 2 * limits::mib;
// About what the service keeps for a request that waits, besides the request.
constexpr std::size_t request_weight = 512;

bool gives_way(const protocol::ClientMessage& message) {
  const auto* fetch = std::get_if<protocol::Fetch>(&message.request);
  return fetch != nullptr && (fetch->bulk || fetch->pages.size() > most_pages_in_front);
}

bool is_goodbye(const protocol::ClientMessage& message) {
  return std::holds_alternative<protocol::Goodbye>(message.request);
}

}  // namespace

Connection::Connection(std::uint64_t id, Guest guest, ServiceHost& host)
    : id_(id), host_(host), guest_(std::move(guest)) {
  guest_->channel->limit_unsent(most_unsent_in_kernel);
  memory_.emplace(host.frames_, id, guest_->peer, [this] {
    ousted_ = true;
    Task::wake();
  });
}

std::shared_ptr<Connection> Connection::shared() {
  return std::static_pointer_cast<Connection>(shared_from_this());
}

void Connection::open(const protocol::Hello& hello) {
  latch_.lock();
  const core::Peer peer = guest_->peer;
  const int descriptor = guest_->channel->descriptor();
  latch_.unlock();
  host_.use_service([&] {
    auto session = host_.service_.on_open(shared(), peer, hello);
    const Latched hold(latch_);
    session_ = std::move(session);
  });
  if (!session_) return finish();
  try {
    host_.around_.workers.add(shared(), descriptor);
  } catch (const std::system_error& error) {
    complain(peer.address, error.what());
    return finish();
  }
  Task::wake();  // For all that has happened to it so far.
}

void Connection::respond() {
  latch_.lock();
  const auto session = session_;
  latch_.unlock();
  if (session && !host_.around_.alarm.sounded()) host_.service_.respond(*session);
}

void Connection::dismiss(const protocol::Failure& last_words) {
  const Latched hold(latch_);
  if (!ending_) last_words_ = last_words;
  Task::wake();
}

void Connection::recall(const protocol::Failure& notice) {
  const Latched hold(latch_);
  notice_ = notice;
  Task::wake();
}

void Connection::describe(core::HostReport& report) {
  const Latched hold(latch_);
  if (guest_) report.links[guest_->peer.address] = measure_link(guest_->channel->descriptor());
}

void Connection::send(const protocol::ServerFrame& frame) {
  const Latched hold(latch_);
  if (ending_) return;
  if (flow_ == Flow::idle) {
    note(guest_->channel->send(frame));
  } else {
    guest_->channel->queue(encode(frame));
  }
  weigh();
}

bool Connection::congested() {
  const Latched hold(latch_);
  if (!ending_ && !backed_up()) return false;
  pages_wait_ = true;
  return true;
}

void Connection::wake() {
  ServiceHost::Woken* const woken = ServiceHost::woken_by_this_thread;
  woken != nullptr ? woken->push_back(shared()) : Task::wake();
}

void Connection::resume() { Task::wake(); }

void Connection::close() {
  const Latched hold(latch_);
  end();
}

void Connection::end() {
  if (!ending_.exchange(true)) Task::wake();
}

void Connection::note(Flow flow) {
  flow_ = flow;
  if (flow == Flow::more) continue_later();
}

bool Connection::backed_up() const {
  return flow_ == Flow::blocked || guest_->channel->backlog() > most_backlog_to_build;
}

void Connection::weigh() {
  const net::Channel& channel = *guest_->channel;
  if (memory_->keep(channel.arriving() + untaken_ + channel.backlog() + asked_meanwhile_)) return;
  ousted_ = true;
  end();
}

void Connection::run(Reasons reasons) {
  if (write(reasons) || (reasons & reason::woken) != 0) {
    host_.use_service([this] { respond(); });
  }
  if ((reasons & reason::woken) != 0) {
    latch_.lock();
    if (last_words_) ending_ = true;
    const auto notice = std::exchange(notice_, std::nullopt);
    latch_.unlock();
    if (notice) send(*notice);
    recalled_ = recalled_ || notice;
  }
  read(reasons);
  if (ending_ || ousted_) finish();
}

bool Connection::write(Reasons reasons) {
  const Latched hold(latch_);
  if (ending_) return false;
  if ((reasons & reason::readable) != 0) guest_->channel->note_readable();
  if (flow_ == Flow::blocked && (reasons & reason::writable) != 0) {
    note(Flow::more);
  } else if (flow_ == Flow::more && (reasons & reason::spare) != 0) {
    note(guest_->channel->flush());
    weigh();
  }
  return pages_wait_ && !backed_up() && std::exchange(pages_wait_, false);
}

void Connection::read(Reasons reasons) {
  hung_up_ = hung_up_ || (reasons & reason::hung_up) != 0;
  unread_ = unread_ || (reasons & reason::readable) != 0;
  const bool behind = (reasons & reason::spare) != 0;
  if (postponed_ && !behind) return;
  postponed_ = false;
  if (recalled_) return await_goodbye();

  for (std::size_t served = 0; !ending_ && has_next() && host_.may_serve(); ++served) {
    if (!host_.service_.is_ready_for(*session_)) return;
    const bool long_one = gives_way(*next_);
    if (served == messages_per_turn || (long_one && (!behind || served > 0))) {
      return postpone_reading();
    }
    said_goodbye_ = is_goodbye(*next_);
    host_.use_service([this] { host_.service_.on_message(*session_, std::move(*next_)); });
    next_.reset();
  }
}

bool Connection::has_next() {
  if (next_) return true;
  if (untaken_ > 0) {
    if (!host_.service_.is_ready_for(*session_)) return false;
    const Latched hold(latch_);
    untaken_ = 0;
    weigh();
  }
  return receive();
}

void Connection::await_goodbye() {
  for (; !ending_ && (next_ || receive()); next_.reset()) {
    said_goodbye_ = is_goodbye(*next_);
    if (said_goodbye_) close();
  }
}

void Connection::postpone_reading() {
  postponed_ = true;
  continue_later();
}

// Says whether there is a next message.
bool Connection::receive() {
  if (!unread_) return false;
  const Latched hold(latch_);
  net::Channel& channel = *guest_->channel;
  if (!pages_wait_) asked_meanwhile_ = 0;
  if (channel.backlog() + asked_meanwhile_ >= most_waiting_weight) return false;
  try {
    if (const auto frame = channel.receive(limits::client_frame)) {
      next_ = decode<protocol::ClientMessage>(Decoder(*frame, frame->size() / 4 * 3));
      if (pages_wait_ && std::holds_alternative<protocol::Fetch>(next_->request)) {
        asked_meanwhile_ += request_weight + frame->size();
      }
      if (frame->size() > FramePool::own_bytes) {
        untaken_ = frame->size();
        weigh();
      }
      return true;
    }
    unread_ = hung_up_ || !channel.drained();
    if (unread_) postpone_reading();
    weigh();
  } catch (const net::Disconnected&) {
    ending_ = true;
  } catch (const Malformed& error) {
    last_words_ = {protocol::Cause::misuse,
                   fmt::format("the server cannot accept a message: {}", error.what())};
    complain(guest_->peer.address, last_words_->message);
    ending_ = true;
  }
  return false;
}

void Connection::finish() {
  leave();
  std::shared_ptr<serving::Session> session;
  {
    const Latched hold(latch_);
    ending_ = true;
    net::Channel& channel = *guest_->channel;
    if (ousted_) {
      complain(guest_->peer.address, "the server has no room for more messages on their way");
    } else {
      // The kernel goes on sending what it takes now.
      channel.limit_unsent(std::numeric_limits<int>::max());
      if (last_words_) channel.queue(encode(protocol::ServerFrame(*last_words_)));
      while (channel.flush() == Flow::more) {
      }
    }
    channel.close();
    guest_.reset();
    memory_.reset();
    session.swap(session_);
  }
  next_.reset();
  if (session) host_.use_service([&] { host_.service_.on_close(*session); });
  const bool lost = std::exchange(session, nullptr) != nullptr && !said_goodbye_;
  host_.forget(id_, lost);
}

}  // namespace strake::server
