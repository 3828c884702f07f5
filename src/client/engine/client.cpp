#include "engine/client.hpp"

#include <algorithm>

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "base/codec.hpp"
#include "base/probe.hpp"
#include "engine/watcher.hpp"
#include "model/limits.hpp"
#include "protocol/packing.hpp"

namespace strake::client {

using namespace std::chrono_literals;
using protocol::Cause;
using protocol::Failure;

void check_label(const std::string& label) {
  if (label.size() > limits::label) {
    throw LimitExceeded(fmt::format("a label may be {} bytes long; shorten it", limits::label));
  }
}

Client::Client(std::unique_ptr<Link> link, Settings settings)
    : link_(std::move(link)),
      settings_(std::move(settings)),
      cache_(settings_.cache_bytes),
      trouble_{Cause::unavailable, "it has not answered"} {
  check_label(settings_.label);
  if (settings_.store) cache_.attach(disk_.emplace(cache_, settings_.store));
  link_->start(*this);
  Lock lock(mutex_);
  try {
    search_.advance(now());
    await_session(lock, deadline());
  } catch (...) {
    lock.unlock();
    link_->stop();
    throw;
  }
}

Client::~Client() {
  {
    const Lock lock(mutex_);
    if (current_) send(current_->session.tell(protocol::Goodbye{}, now()));
    current_.reset();
    closing_ = true;
  }
  link_->stop();
}

TransactionId Client::new_transaction_id() {
  Lock lock(mutex_);
  await_session(lock, deadline());
  return next_id();
}

Verdict Client::outcome(const TransactionId& id) {
  Lock lock(mutex_);
  const auto verdict = insist<Verdict>(lock, protocol::AskOutcome{id});
  if (verdict.outcome == Outcome::aborted && issued_now(id)) current_->settled.insert(id.sequence);
  return verdict;
}

std::string Client::status_json() {
  Lock lock(mutex_);
  return insist<protocol::Status>(lock, protocol::AskStatus{}).json;
}

protocol::Revisions Client::revisions() {
  Lock lock(mutex_);
  return insist<protocol::Revisions>(lock, protocol::AskRevisions{});
}

protocol::Differences Client::differences(const protocol::ListDifferences& request) {
  Lock lock(mutex_);
  return insist<protocol::Differences>(lock, request);
}

std::vector<PageRun> Client::changed_pages(protocol::ListChangedPages request) {
  Lock lock(mutex_);
  return insist<protocol::PageList>(lock, request).runs;
}

protocol::CheckOuts Client::check_outs() {
  Lock lock(mutex_);
  return insist<protocol::CheckOuts>(lock, protocol::ListCheckOuts{});
}

void Client::report_backup(protocol::BackedUp backup) {
  Lock lock(mutex_);
  std::ignore = insist<protocol::Done>(lock, backup);
}

// Asked only once: after a restart, the same number would name someone else.
void Client::end(protocol::End what) {
  Lock lock(mutex_);
  await_session(lock, deadline());
  const std::shared_ptr<Call> call = ask(what);
  if (!await(lock, *call, deadline())) {
    throw Unavailable("the server did not answer; see whether `strake status` still shows it");
  }
  std::ignore = expect<protocol::Done>(*call->reply);
}

CommitNumber Client::newest_commit() {
  const Lock lock(mutex_);
  return current_ ? current_->session.witness().commit : 0;
}

Counters Client::counters() {
  const Lock lock(mutex_);
  counters_.cached_bytes = cache_.bytes();
  if (disk_) {
    counters_.pages_from_disk = disk_->pages_restored();
    counters_.disk_failures = disk_->store().failures();
  }
  return counters_;
}

void Client::back_off(unsigned retries) {
  Lock lock(mutex_);
  const Time until = now() + jitter(link_->random(), 100us, retries, 100ms);
  while (!over(until)) link_->wait(lock, until);
}

void Client::on_connected(Link::Attempt attempt) {
  const Lock lock(mutex_);
  if (!heeds(attempt)) return;
  search_.on_greeted(attempt, now());
  link_->transmit(attempt,
                  encode(protocol::Hello{
                      protocol::version, settings_.account, settings_.secret, settings_.label,
                      current_ ? current_->session.witness() : witness_, disk_.has_value()}));
}

void Client::on_frame(Link::Attempt attempt, Bytes frame) {
  Lock lock(mutex_, std::defer_lock);
  try {
    auto decoded = decode<protocol::ServerFrame>(frame);
    const std::size_t saved = protocol::unpack(decoded);
    lock.lock();
    if (!heeds(attempt)) return;
    ++counters_.messages_received;
    counters_.bytes_received += frame.size() + saved;
    counters_.bytes_saved += saved;
    take(attempt, std::move(decoded), frame.size());
    advance_claims();
    mind_bells();
  } catch (const Malformed& error) {
    if (!lock) lock.lock();
    if (!heeds(attempt)) return;
    const bool in_session = attempt == search_.session();
    drop(attempt, {Cause::unavailable, fmt::format("it sent a bad message: {}", error.what())});
    if (in_session) cache_.clear();
  }
  lock.unlock();
  link_->wake();
}

void Client::take(Link::Attempt attempt, protocol::ServerFrame frame, std::size_t bytes) {
  if (const auto* failure = std::get_if<Failure>(&frame)) {
    const bool warns =
        failure->cause == Cause::moving && attempt == search_.session() && !failure->holder.empty();
    return warns ? search_.anticipate(failure->holder, now()) : drop(attempt, *failure);
  }
  if (const auto* welcomed = std::get_if<protocol::Welcome>(&frame)) {
    return welcome(attempt, *welcomed);
  }
  if (attempt != search_.session()) throw Malformed("no welcome");
  auto& message = std::get<protocol::ServerMessage>(frame);
  const Time time = now();
  if (bytes >= LinkSpeed::least_bytes && !message.answers.empty()) {
    const Time asked = current_->session.call_for(message.answers.back()).sent;
    current_->speed.note(bytes, asked + pace_.round_trip(), time);
  }
  current_->suspicion.on_heard(!message.answers.empty(), time);
  search_.suspend(time);
  current_->ids.note_adopted(message.notices.adopted);
  for (const protocol::Key watch : current_->feeds.take(message, current_->session.id())) {
    current_->session.announce_end(watch);
  }
  if (current_->session.receive(std::move(message), time)) {
    ++counters_.callbacks;
    send(current_->session.tell({}, time));
  }
}

void Client::welcome(Link::Attempt attempt, const protocol::Welcome& welcome) {
  if (attempt == search_.session()) throw Malformed("a second welcome");
  if (current_) {
    const protocol::Witness& state = current_->session.witness();
    if (state.history == welcome.state.history && state.epoch == welcome.state.epoch) {
      return drop(attempt, {Cause::unavailable, "it is the same server by another address"});
    }
    probe<"silent server replaced">();
    end_session({Cause::unavailable, "another member of the cluster has taken over"});
  }
  if (witness_ && witness_->history != welcome.state.history) {
    probe<"cache dropped for a new history">();
    ++counters_.restores;
    cache_.clear();
  }
  if (disk_) {
    disk_->begin_session(scope_of(settings_.database, welcome.state.history, settings_.account),
                         welcome);
  }
  const Time greeted = search_.on_welcome(attempt);
  // Sequences start at random, so that nobody can abort a transaction by guessing its id.
  const std::uint64_t sequence = link_->random() >> 24;
  current_.emplace(
      Current{.session = {cache_, welcome, greeted},
              .next_sequence = sequence,
              .suspicion = Suspicion(search_.has_alternatives() ? link_->random() : 0)});
  pace_.note_handshake(now() - greeted);
  ++counters_.sessions;
  plan_ticks();
}

void Client::on_closed(Link::Attempt attempt, const Failure& why) {
  const Lock lock(mutex_);
  if (heeds(attempt)) drop(attempt, why);
}

void Client::on_tick() {
  const Lock lock(mutex_);
  if (closing_) return;
  if (current_) {
    mind_session(now());
  } else {
    search_.advance(now());
    trouble_ = search_.trouble();
  }
  plan_ticks();
}

void Client::mind_session(Time time) {
  Session& session = current_->session;
  if (session.silent(time)) {
    return drop(search_.session(), {Cause::unavailable, "it has stopped answering"});
  }
  if (const auto message = session.tick(time)) send(*message);
  if (!search_.has_alternatives()) return;
  if (current_->suspicion.take_ping(time)) std::ignore = ask(protocol::Ping{});
  if (current_->suspicion.aroused(time)) search_.advance(time);
}

void Client::plan_ticks() {
  Time next = current_ ? current_->session.next_tick() : Time::min();
  if (current_ && search_.has_alternatives())
    next = std::min(next, current_->suspicion.next_tick());
  if (std::exchange(next_tick_, next) != next) link_->rest_until(next);
}

void Client::drop(Link::Attempt attempt, const Failure& why) {
  if (attempt == search_.session()) end_session(why);
  const Time time = now();
  search_.on_failure(attempt, why, time);
  if (!current_ && search_.has_alternatives()) search_.advance(time);
  trouble_ = search_.trouble();
  plan_ticks();
  mind_bells();
  link_->wake();
}

void Client::mind_bells() {
  for (Watcher* watcher : watchers_with_bells_) watcher->mind_bell();
}

void Client::end_session(const Failure& why) {
  // The server may hand over once it has this. The mutex hides the cache until the lease is gone.
  if (why.cause == Cause::leaving) send(current_->session.tell(protocol::Goodbye{}, now()));
  witness_ = current_->session.witness();
  current_->session.end(
      why.cause == Cause::denied || disowned_
          ? why
          : Failure{
                Cause::unavailable,
                fmt::format("the connection to the server was lost ({}); run the transaction again",
                            why.message)});
  current_.reset();
  claims_.on_session_end(why.cause == Cause::dismissed);
}

Time Client::deadline() {
  const Time time = now();
  return settings_.timeout < never - time ? time + settings_.timeout : never;
}

void Client::check_welcome() const {
  if (!current_ && (trouble_.cause == Cause::denied || disowned_)) trouble_.raise();
}

Client::Current& Client::await_session(Lock& lock, Time deadline) {
  while (!current_) {
    check_welcome();
    const bool short_here = trouble_.cause == Cause::limit_exceeded;
    if (short_here && counters_.sessions == 0) trouble_.raise();
    if (over(deadline)) {
      if (short_here) throw Unavailable(trouble_.message);
      throw Unavailable(
          fmt::format("cannot reach the server: {}; check that it is running at the URL's address",
                      trouble_.message));
    }
    link_->wait(lock, deadline);
  }
  return *current_;
}

TransactionId Client::next_id() {
  const protocol::Witness& state = current_->session.witness();
  return {state.history, state.epoch, current_->session.id(), ++current_->next_sequence};
}

bool Client::issued_now(const TransactionId& id) const {
  if (!current_) return false;
  const protocol::Witness& state = current_->session.witness();
  return id.history == state.history && id.epoch == state.epoch &&
         id.session == current_->session.id() && id.sequence <= current_->next_sequence;
}

void Client::send(const protocol::ClientMessage& message) {
  ++counters_.messages_sent;
  const bool answered = !std::holds_alternative<std::monostate>(message.request);
  if (answered && search_.has_alternatives() && current_->suspicion.on_asked(now())) plan_ticks();
  current_->feeds.note_sent(message);
  link_->transmit(search_.session(), encode(message));
}

std::shared_ptr<Call> Client::ask(protocol::Request request, Footprint* asker,
                                  std::vector<Redo> parts) {
  if (auto* fetch = std::get_if<protocol::Fetch>(&request)) {
    // Compressing gives way to the server's other work, so a fetch that takes locks goes without.
    fetch->pack =
        current_->speed.is_slow() && settings_.compression && (fetch->bulk || !asker->locking);
    counters_.page_misses += fetch->pages.size();
  }
  auto call =
      std::make_shared<Call>(Call{.round = counters_.round_trips + 1, .parts = std::move(parts)});
  send(current_->session.ask(std::move(request), call, asker, now()));
  return call;
}

bool Client::await(Lock& lock, const Call& call, Time deadline) {
  while (!call.done() && !over(deadline)) link_->wait(lock, deadline);
  if (!Unattended::here()) counters_.round_trips = std::max(counters_.round_trips, call.round);
  return call.reply.has_value();
}

template <class Reply>
Reply Client::insist(Lock& lock, const protocol::Request& request) {
  for (const Time until = deadline();;) {
    await_session(lock, until);
    const std::uint64_t session = counters_.sessions;
    const std::shared_ptr<Call> call = ask(request);
    if (await(lock, *call, until) && current_ && counters_.sessions == session) {
      return std::move(expect<Reply>(*call->reply));
    }
    if (over(until)) throw Unavailable("the server did not answer in time; try again");
  }
}

}  // namespace strake::client
