#include "runtime/connections/connection.hpp"

#include <fmt/core.h>

#include "model/limits.hpp"
#include "runtime/connections/complaints.hpp"
#include "runtime/connections/link_figures.hpp"
#include "runtime/connections/service_host.hpp"

namespace strake::server {
namespace {

using Flow = net::Channel::Flow;

constexpr std::size_t messages_per_turn = 4;
// Each further turn may wake a worker, and finds that the client has gone back to sleep.
constexpr std::size_t slices_at_a_time = 3;
constexpr std::size_t most_pages_in_front = 64;
constexpr std::ptrdiff_t most_cold_pages_in_front = 16;
constexpr std::size_t large_message = NextMessages::most_bytes;
// While it waits for a turn behind the others, it reads no more often than this.
constexpr Duration listening_interval = std::chrono::milliseconds(100);

// A reply that follows pages waits for these to cross the link, and for the rest of their frame.
constexpr int most_unsent_in_kernel = 32 * limits::kib;
// A fast link has this much left to send while the next pages are built.
constexpr std::size_t most_backlog_to_build = 4 * net::Channel::slice;
constexpr std::size_t most_waiting_bytes = 2 * limits::mib;

bool gives_way(const protocol::ClientMessage& message) {
  const auto* fetch = std::get_if<protocol::Fetch>(&message.request);
  const auto is_cold = [](const protocol::PageRequest& page) { return !page.part && !page.base; };
  return fetch != nullptr &&
         (fetch->bulk || fetch->pages.size() > most_pages_in_front ||
          std::ranges::count_if(fetch->pages, is_cold) > most_cold_pages_in_front);
}

}  // namespace

Connection::Connection(std::uint64_t id, IncomingClient incoming_client, ServiceHost& host)
    : id_(id),
      peer_(incoming_client.peer),
      host_(host),
      channel_hint_(coherence::hint_of(incoming_client.channel.get())),
      tls_hint_(coherence::hint_of(&incoming_client.channel->tls())),
      incoming_client_(std::move(incoming_client)),
      memory_(host.pool_, id, peer_, [this] {
        ousted_ = true;
        Task::wake();
      }) {
  std::ignore = incoming_client_->channel->withdraw();
  incoming_client_->channel->limit_unsent(most_unsent_in_kernel);
}

std::shared_ptr<Connection> Connection::shared() {
  return std::static_pointer_cast<Connection>(shared_from_this());
}

void Connection::open(const protocol::Hello& hello, std::size_t seats) {
  host_.use_service([&] {
    auto session = host_.service_.on_open(shared(), peer_, hello, seats);
    const Latched hold(latch_);
    session_ = std::move(session);
  });
  if (!session_) return finish();
  host_.workers_.add(shared());
  Task::wake();  // For all that has happened to it so far.
}

void Connection::respond() {
  latch_.lock();
  const auto session = session_;
  latch_.unlock();
  if (session && !host_.alarm_.sounded()) host_.service_.respond(*session);
}

void Connection::dismiss(const protocol::Failure& last_words) {
  const Latched hold(latch_);
  if (!ending_) last_words_ = last_words;
  Task::wake();
}

void Connection::describe(core::HostReport::Links& links) {
  const Latched hold(latch_);
  if (incoming_client_)
    links[peer_.address] = measure_link(incoming_client_->channel->descriptor());
}

void Connection::send(const protocol::ServerFrame& frame) {
  if (!send_at_once(frame)) {
    // It may be large, and a worker would spin on the latch meanwhile.
    Buffer bytes = encode(frame);
    const Latched hold(latch_);
    if (ending_) return;
    net::Channel& channel = *incoming_client_->channel;
    channel.queue(std::move(bytes));
    if (flow_ == Flow::idle) flush();
    weigh();
  }
  if (held_back_ && held_back_.exchange(false)) Task::wake();
}

bool Connection::send_at_once(const protocol::ServerFrame& frame) {
  const Latched hold(latch_);
  if (ending_) return true;
  net::Channel& channel = *incoming_client_->channel;
  if (auto ack = intake_.ack(LeaseClock::now(), true)) channel.queue(std::move(*ack));
  const auto flow = flow_ == Flow::idle ? channel.try_send(frame) : std::nullopt;
  if (!flow) return false;
  note(*flow);
  weigh();
  return true;
}

bool Connection::congested(unsigned under_way) {
  const Latched hold(latch_);
  if (!ending_ && !backed_up()) return under_way > 0 && host_.pool_.tight();
  pages_wait_ = true;
  return true;
}

bool Connection::puts_off_large_reply() {
  const Latched hold(latch_);
  const bool puts_off = large_replies_left_ == 0;
  puts_off ? continue_later(Work::bulk) : void(--large_replies_left_);
  return puts_off;
}

void Connection::build_large_replies() {
  latch_.lock();
  large_replies_left_ = messages_per_turn;
  latch_.unlock();
  host_.use_service([this] { respond(); });
  const Latched hold(latch_);
  // If its other replies have filled the link, it keeps its turn until there is room.
  large_replies_left_ = large_replies_left_ == messages_per_turn ? 1 : 0;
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

void Connection::flush() {
  Flow flow = Flow::more;
  for (std::size_t slices = 0; flow == Flow::more && slices < slices_at_a_time; ++slices) {
    flow = incoming_client_->channel->flush();
  }
  note(flow);
}

bool Connection::backed_up() const {
  const std::size_t most = host_.pool_.tight() ? net::Channel::slice : most_backlog_to_build;
  return flow_ == Flow::blocked || incoming_client_->channel->backlog() > most;
}

void Connection::weigh() {
  const net::Channel& channel = *incoming_client_->channel;
  const std::size_t coming = channel.arriving() + intake_.memory() + untaken_;
  if (memory_.cover(coming + unbuilt_ + channel.backlog())) return;
  ousted_ = true;
  end();
}

void Connection::warm_up() const {
  constexpr std::size_t tls_bytes = 128;
  coherence::warm_to_write(tls_hint_, tls_bytes);
  coherence::warm_to_write(channel_hint_, sizeof(net::Channel));
  if (session_) serving::Service::warm(*session_);
}

void Connection::run(Reasons reasons) {
  warm_up();
  try {
    if (!std::exchange(watched_, true)) {
      const Latched hold(latch_);
      watch(incoming_client_->channel->descriptor());
    }
    if (write(reasons) || (reasons & reason::woken) != 0) {
      host_.use_service([this] { respond(); });
    }
    if ((reasons & reason::woken) != 0) {
      const Latched hold(latch_);
      if (last_words_) ending_ = true;
    }
    read(reasons);
    if ((reasons & reason::bulk) != 0) build_large_replies();
  } catch (const Malformed& error) {
    const auto why = fmt::format("the server cannot accept a message: {}", error.what());
    complain(peer_.address, why);
    dismiss({protocol::Cause::misuse, why});
    close();
  } catch (const std::exception& error) {  // It lacks memory, or cannot watch the socket.
    complain(peer_.address, fmt::format("the server cannot serve it: {}", error.what()));
    const Latched hold(latch_);
    incoming_client_->channel->close();
    end();
  }
  if (ending_ || ousted_) finish();
}

bool Connection::write(Reasons reasons) {
  const Latched hold(latch_);
  if (ending_) return false;
  if ((reasons & reason::readable) != 0) incoming_client_->channel->note_readable();
  if (flow_ == Flow::blocked && (reasons & reason::writable) != 0) {
    note(Flow::more);
  } else if (flow_ == Flow::more && (reasons & reason::spare) != 0) {
    flush();
    weigh();
  }
  return pages_wait_ && !backed_up() && std::exchange(pages_wait_, false);
}

void Connection::read(Reasons reasons) {
  hung_up_ = hung_up_ || (reasons & reason::hung_up) != 0;
  unread_ = unread_ || (reasons & reason::readable) != 0;
  const bool behind = (reasons & reason::spare) != 0;
  if ((reasons & reason::start) != 0) {
    next_.start_first();
    may_start_view_ = true;
  }
  if (postponed_ && !behind) {
    const Time now = LeaseClock::now();
    if (now < listen_at_) return;
    listen_at_ = now + listening_interval;
    return exchange_heartbeats(/*may_read=*/true);
  }
  postponed_ = false;
  if (may_start_view_) start_held_view();
  host_.recalling_ ? await_goodbye() : serve_messages(behind);
  exchange_heartbeats(/*may_read=*/!postponed_);
}

void Connection::serve_messages(bool behind) {
  using Course = NextMessages::Course;
  serving::Service& service = host_.service_;
  for (std::size_t served = 0; !ending_ && has_next() && host_.may_serve(); ++served) {
    if (!service.is_ready_for(*session_) || !service.may_act_on_next(*session_)) return;
    const Course course = worker_is_crowded() ? look_ahead() : Course::serve;
    if (course == Course::wait) return continue_later(Work::fresh);
    if (served == messages_per_turn || (gives_way(next_.first()) && (!behind || served > 0))) {
      return postpone_reading();
    }
    const bool holds_view = course == Course::serve_early && begins_view(next_.first());
    if (holds_view) continue_later(Work::fresh);
    const auto message = next_.take_first();
    host_.use_service([&] { service.on_message(*session_, std::move(*message), holds_view); });
  }
}

NextMessages::Course Connection::look_ahead() {
  for (bool more_came = false;; more_came = true) {
    const NextMessages::Course course = next_.course();
    if (course != NextMessages::Course::wait) return course;
    if (may_take_in() && take_in()) continue;
    // A client that hears nothing takes its server for dead, and calls the standbys.
    if (more_came) host_.use_service([this] { host_.service_.show_life(*session_); });
    return course;
  }
}

void Connection::start_held_view() {
  if (ending_ || !host_.service_.is_ready_for(*session_)) return;
  may_start_view_ = false;
  host_.use_service([this] {
    if (host_.service_.start_held_view(*session_)) continue_later(Work::fresh);
  });
}

void Connection::await_goodbye() {
  if (!std::exchange(recalled_, true)) send(host_.recall_notice_);
  do {
    next_ = {};
  } while (take_in());
  if (!keeps_read_lease(*session_)) close();
}

bool Connection::keeps_read_lease(serving::Session& session) const {
  return !said_goodbye_ && serving::Service::has_read_lease(session, LeaseClock::now());
}

bool Connection::has_next() {
  if (!next_.empty()) return true;
  if (untaken_ > 0) {
    if (!host_.service_.is_ready_for(*session_)) return false;
    untaken_ = 0;
  }
  return may_take_in() && take_in();
}

bool Connection::may_take_in() {
  const auto has_room = [this] {
    unbuilt_ = host_.service_.waiting_bytes(*session_);
    const Latched hold(latch_);
    return unbuilt_ + incoming_client_->channel->backlog() < most_waiting_bytes;
  };
  if (has_room()) return true;
  held_back_ = true;
  return has_room();  // The last reply may have gone just before that.
}

bool Connection::take_in() {
  const Latched hold(latch_);
  std::optional<Buffer> message = intake_.next();
  while (!message && read_frame()) message = intake_.next();
  if (!message) return false;
  // NOLINTNEXTLINE(modernize-make-unique): this way it is decoded in place.
  std::unique_ptr<protocol::ClientMessage> decoded(
      new auto(decode<protocol::ClientMessage>(Decoder(*message, message->size() / 4 * 3))));
  said_goodbye_ = std::holds_alternative<protocol::Goodbye>(decoded->request);
  if (message->size() > large_message) untaken_ = message->size();
  next_.add(std::move(decoded), message->size());
  return true;
}

// Messages that must wait are read too, as far as the client's window goes, since heartbeats may be
// behind them.
void Connection::exchange_heartbeats(bool may_read) {
  std::optional<Time> heard;
  {
    const Latched hold(latch_);
    if (ending_) return;
    while (may_read && intake_.has_room() && read_frame()) {
    }
    if (disconnected_ && next_.empty() && !intake_.waiting()) ending_ = true;
    heard = intake_.take_heard();
    net::Channel& channel = *incoming_client_->channel;
    const bool is_due = intake_.owes_ack() && channel.backlog() < net::Channel::slice;
    if (auto ack = is_due ? intake_.ack(LeaseClock::now(), false) : std::nullopt) {
      channel.queue(std::move(*ack));
      if (flow_ == Flow::idle) flush();
    }
    weigh();
  }
  if (heard) host_.service_.on_heartbeat(*session_, *heard);
}

bool Connection::read_frame() {
  if (!unread_ || disconnected_) return false;
  net::Channel& channel = *incoming_client_->channel;
  try {
    if (auto frame = channel.receive_frame(limits::client_frame)) {
      intake_.add(std::move(*frame), LeaseClock::now());
      return true;
    }
  } catch (const net::Disconnected&) {
    disconnected_ = true;
    return false;
  }
  if (channel.trickled(LeaseClock::now())) intake_.note_arriving();
  unread_ = hung_up_ || !channel.drained();
  if (unread_) postpone_reading();
  return false;
}

void Connection::postpone_reading() {
  if (!std::exchange(postponed_, true)) listen_at_ = LeaseClock::now() + listening_interval;
  continue_later();
}

void Connection::finish() {
  leave();
  std::shared_ptr<serving::Session> session;
  {
    const Latched hold(latch_);
    ending_ = true;
    net::Channel& channel = *incoming_client_->channel;
    if (ousted_) {
      complain(peer_.address, "the server has no room for more messages on their way");
    } else {
      // The kernel goes on sending what it takes now.
      channel.limit_unsent(std::numeric_limits<int>::max());
      if (last_words_) channel.queue(encode(protocol::ServerFrame(*last_words_)));
      while (channel.flush() == Flow::more) {
      }
    }
    channel.close();
    incoming_client_.reset();
    intake_ = {};
    memory_.let_go();
    session.swap(session_);
  }
  next_ = {};
  // Nothing more is sent, so no renewal can follow this.
  const bool kept_read_lease = session && keeps_read_lease(*session);
  if (session) host_.use_service([&] { host_.service_.on_close(*session); });
  session.reset();
  host_.forget(id_, kept_read_lease);
}

}  // namespace strake::server
