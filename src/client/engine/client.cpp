#include "engine/client.hpp"

#include <algorithm>

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "base/check.hpp"
#include "base/codec.hpp"
#include "base/probe.hpp"
#include "engine/watcher.hpp"
#include "model/limits.hpp"

namespace strake::client {
namespace {

using namespace std::chrono_literals;
using protocol::Cause;
using protocol::Failure;

}  // namespace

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
  link_->start(*this);
  Lock lock(mutex_);
  try {
    search();
    await_session(lock, deadline());
  } catch (...) {
    closing_ = true;
    lock.unlock();
    link_->stop();
    throw;
  }
}

Client::~Client() {
  if (disowned_) {
    // Its socket is the parent's, and its locks may be held by threads that did not come along.
    std::ignore = link_.release();
    return;
  }
  {
    const Lock lock(mutex_);
    tell(protocol::Goodbye{});
    current_.reset();
    closing_ = true;
  }
  link_->stop();
}

void Client::disown() noexcept {
  disowned_ = true;
  contain([&] {
    trouble_ = {Cause::misuse,
                "this connection belongs to the process that forked this one: connect again here"};
    if (current_) current_->session.fail_all(trouble_);
  });
  current_.reset();
  broken_ = false;
}

void Client::check_process() const {
  if (disowned_) trouble_.raise();
}

bool Client::barred() const { return disowned_ || went_back_ || trouble_.cause == Cause::denied; }

void Client::raise_if_barred() const {
  if (!barred()) return;
  if (disowned_ || !went_back_) trouble_.raise();
  throw HistoryDiscarded(
      "the server has gone back to a database from before a restore, load or adoption that this "
      "connection had followed, and lacks all that was saved since. Tell the administrator, and "
      "connect again once the right one is served");
}

TransactionId Client::new_transaction_id() {
  Lock lock(mutex_);
  await_session(lock, deadline());
  const TransactionId id = next_id();
  current_->unused.insert(id.sequence);
  return id;
}

Verdict Client::outcome(const TransactionId& id) {
  Lock lock(mutex_);
  const auto verdict = insist<Verdict>(lock, protocol::AskOutcome{id});
  if (issued_now(id)) current_->unused.erase(id.sequence);
  return verdict;
}

std::string Client::status_json() {
  Lock lock(mutex_);
  return insist<protocol::Status>(lock, protocol::AskStatus{}).json;
}

protocol::CheckOuts Client::check_outs() {
  Lock lock(mutex_);
  return insist<protocol::CheckOuts>(lock, protocol::ListCheckOuts{});
}

std::vector<RevisionInfo> Client::revisions() {
  Lock lock(mutex_);
  return insist<protocol::Revisions>(lock, protocol::RevisionRequest(protocol::ListRevisions{}))
      .all;
}

void Client::note_finished(protocol::BackupFinished backup) {
  Lock lock(mutex_);
  std::ignore = insist<protocol::Done>(lock, backup);
}

// Asked only once: after a restart, the same number would name someone else.
void Client::end(protocol::End what) {
  Lock lock(mutex_);
  await_session(lock, deadline());
  const std::shared_ptr<Call> call = ask(what);
  if (!await(lock, *call)) {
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
  return counters_;
}

std::uint64_t Client::random() {
  const Lock lock(mutex_);
  return link_->random();
}

void Client::back_off(unsigned retries) {
  Lock lock(mutex_);
  back_off(lock, retries);
}

void Client::back_off(Lock& lock, unsigned retries) {
  const Time until = now() + jitter(link_->random(), 100us, retries, 100ms);
  while (!over(until)) wait(lock, until);
}

bool Client::timed_out() {
  const Lock lock(mutex_);
  return timed_out_;
}

bool Client::in_touch() {
  const Lock lock(mutex_);
  return connected() && !timed_out_;
}

std::uint64_t Client::failovers() {
  const Lock lock(mutex_);
  return search_.moves();
}

void Client::on_connected(Link::Attempt attempt) {
  const Lock lock(mutex_);
  if (!heeds(attempt)) return;
  search_.on_greeted(attempt, now());
  contain([&] {
    link_->send(attempt, encode(protocol::Hello{
                             protocol::version, settings_.account, settings_.secret,
                             settings_.label, current_ ? current_->session.witness() : witness_}));
  });
}

void Client::on_frame(Link::Attempt attempt, Bytes frame) {
  Lock lock(mutex_, std::defer_lock);
  try {
    auto decoded = decode<protocol::ServerFrame>(frame);
    lock.lock();
    if (!heeds(attempt) || broken_) return;
    ++counters_.messages_received;
    counters_.bytes_received += frame.size();
    take(attempt, std::move(decoded));
    if (is_session(attempt) || !search_.has_alternatives()) timed_out_ = false;
    mind_bells();
  } catch (const std::exception& error) {
    if (!lock) lock.lock();
    if (!heeds(attempt) && !broken_) return;
    broken_ = true;
    cache_.clear();  // The message may have taken effect in part.
    const char* const fault = dynamic_cast<const Malformed*>(&error) != nullptr
                                  ? "it sent a bad message"
                                  : "this process could not take in a message";
    contain([&] { drop({Cause::unavailable, fmt::format("{}: {}", fault, error.what())}); });
  }
  lock.unlock();
  link_->wake();
}

void Client::take(Link::Attempt attempt, protocol::ServerFrame frame) {
  if (const auto* failure = std::get_if<Failure>(&frame)) {
    return failure->cause == Cause::moving && is_session(attempt)
               ? search_.anticipate(failure->holder, now())
               : end_attempt(attempt, *failure);
  }
  if (const auto* members = std::get_if<protocol::Members>(&frame)) {
    return search_.on_members(attempt, *members, now());
  }
  if (const auto* welcomed = std::get_if<protocol::Welcome>(&frame)) {
    return welcome(attempt, *welcomed);
  }
  if (!is_session(attempt)) throw Malformed("no welcome");
  take(std::get<protocol::ServerMessage>(std::move(frame)));
  note_sign_of_life();
}

void Client::welcome(Link::Attempt attempt, const protocol::Welcome& welcome) {
  if (is_session(attempt)) throw Malformed("a second welcome");
  const auto pass_over = [&](const char* why) { end_attempt(attempt, {Cause::unavailable, why}); };
  const bool discarded = left_histories_.contains(welcome.state.history);
  if (search_.is_superseded(attempt)) {
    return pass_over("it serves a folder from before the cluster was made, or last replaced");
  }
  if (current_) {
    if (discarded || current_->session.witness().epoch == welcome.state.epoch) {
      return pass_over("it has not taken over");
    }
    drop({Cause::unavailable, "another member of the cluster has taken over"});
  }
  if (discarded) {
    went_back_ = true;
    return drop({Cause::history_discarded, {}});
  }
  if (witness_ && witness_->history != welcome.state.history) {
    left_histories_.insert(witness_->history);
    probe<"cache dropped for a new history">();
    ++counters_.restores;
    cache_.clear();
  }
  const Time greeted = search_.on_welcome(attempt);
  // Sequences start at random, so that nobody can abort a transaction by guessing its id.
  current_.emplace(
      Current{.session = {cache_, welcome, greeted}, .next_sequence = link_->random() >> 24});
  pace_.note_handshake(now() - greeted);
  ++counters_.sessions;
  identify();
}

void Client::take(protocol::ServerMessage message) {
  Session& session = current_->session;
  current_->ids.note_adopted(message.notices.adopted);
  for (const protocol::Key watch : current_->feeds.take(message, session.id())) {
    session.announce_end(watch);
  }
  for (const protocol::Answer& answer : message.answers) {
    const auto* pages = claimed_.empty() ? nullptr : std::get_if<protocol::Pages>(&answer.reply);
    if (pages != nullptr)
      claimed_.note_pages(*pages, counters_.restores, session.witness().history);
  }
  // Claims judge bytes that come as objects, so a claimed page's must not come as redo.
  for (protocol::Change& change : message.notices.changes) {
    if (change.redo.size() > 0 && claimed_.has_any_on(change.page)) change.redo = {};
  }
  const bool called_back = session.receive(std::move(message), now());
  claimed_.take_replies();
  if (called_back) {
    ++counters_.callbacks;
    tell();
  }
}

void Client::mind_bells() {
  for (Watcher* watcher : watchers_with_bells_) watcher->mind_bell();
}

void Client::on_closed(Link::Attempt attempt, const Failure& why) {
  const Lock lock(mutex_);
  if (heeds(attempt)) contain([&] { end_attempt(attempt, why); });
}

void Client::on_heard(Link::Attempt attempt, Time when) {
  const Lock lock(mutex_);
  if (is_session(attempt)) current_->session.hear(when);
}

void Client::on_sending(Link::Attempt attempt, std::uint64_t message, Time when) {
  const Lock lock(mutex_);
  if (is_session(attempt)) current_->session.note_sending(message, when);
}

void Client::on_waiting(Link::Attempt attempt, std::uint64_t message, Time when) {
  const Lock lock(mutex_);
  if (is_session(attempt)) current_->session.note_waiting(message, when);
}

void Client::on_receiving(Link::Attempt attempt, Time when) {
  const Lock lock(mutex_);
  if (!is_session(attempt)) return;
  current_->session.note_receiving(when);
  note_sign_of_life();
}

void Client::on_tick() {
  const Lock lock(mutex_);
  if (closing_) return;
  drop_if_broken();
  if (broken_) return;
  contain([&] {
    const Time time = now();
    if (current_ && current_->session.silent(time)) {
      drop({Cause::unavailable, "it has stopped answering"});
    } else if (current_) {
      if (const auto message = current_->session.tick(time)) send(*message);
    }
    search();
    plan_ticks();
  });
}

void Client::plan_ticks() {
  const Time next = current_
                        ? std::min(current_->session.next_tick(), current_->suspicion.next_tick())
                        : Time::min();
  if (std::exchange(next_tick_, next) != next) link_->rest_until(next);
}

void Client::note_sign_of_life() {
  if (!search_.has_alternatives()) return;
  const Time time = now();
  current_->suspicion.on_heard(current_->session.awaits_answers(), time);
  search_.suspend(time);
}

void Client::search() {
  if (went_back_ || (current_ && !search_.has_alternatives())) return;
  const Time time = now();
  if (current_ && current_->suspicion.take_ping(time)) std::ignore = ask(protocol::Ping{});
  if (!current_ || current_->suspicion.aroused(time)) search_.advance(time);
  if (!current_) trouble_ = search_.trouble();
}

void Client::end_attempt(Link::Attempt attempt, const Failure& why) {
  if (attempt != search_.session()) {
    search_.on_failure(attempt, why, now());
    if (current_) return;
    trouble_ = search_.trouble();
    if (barred()) return drop(Failure(trouble_));
  } else {
    // The successor need not outwait the read lease of a client that has said so.
    if (why.cause == Cause::leaving) tell(protocol::Goodbye{});
    drop(why);
  }
  if (search_.has_alternatives() && !barred()) search();
}

// If it throws, the connection stays broken, and it is called again.
void Client::drop(const Failure& why) {
  broken_ = true;
  search_.give_up(why, now());
  trouble_ = why;
  if (current_) {
    witness_ = current_->session.witness();
    current_->session.end(
        why.cause == Cause::denied
            ? why
            : Failure{Cause::unavailable,
                      fmt::format(
                          "the connection to the server was lost ({}); run the transaction again",
                          why.message)});
    current_.reset();
  }
  plan_ticks();
  broken_ = false;
  mind_bells();
  link_->wake();
}

void Client::drop_if_broken() noexcept {
  if (broken_) contain([&] { drop({Cause::unavailable, "this process failed to use it"}); });
}

void Client::wait(Lock& lock, Time deadline) {
  try {
    link_->wait(lock, deadline);
  } catch (const std::exception&) {
    if (!lock) lock.lock();
    broken_ = true;  // It may have been reading the socket.
    throw;
  }
}

Client::Current& Client::await_session(Lock& lock, Time deadline) {
  for (drop_if_broken(); !connected(); wait(lock, deadline)) {
    raise_if_barred();
    if (over(deadline)) {
      timed_out_ = true;
      if (trouble_.cause == Cause::limit_exceeded) throw Unavailable(trouble_.message);
      throw Unavailable(
          fmt::format("cannot reach the server: {}; check that it is running at the URL's address",
                      trouble_.message));
    }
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

void Client::require_unused(Lock& lock, const TransactionId& id) {
  if (issued_now(id) && current_->unused.contains(id.sequence)) return;
  if (insist<Verdict>(lock, protocol::AskOutcome{id}).outcome == Outcome::committed) {
    throw Misuse("that transaction id has already committed; take a new one");
  }
  throw Unavailable(
      "that transaction id has aborted for good, or its session has ended; take a new one");
}

void Client::send(const protocol::ClientMessage& message) {
  check(!broken_, "no message follows one that may be missing");
  ++counters_.messages_sent;
  current_->feeds.note_sent(message);
  link_->send(search_.session(), encode(message));
  if (search_.has_alternatives() && current_->session.awaits_answers() &&
      current_->suspicion.on_asked(now())) {
    plan_ticks();
  }
}

void Client::tell(protocol::Request request) noexcept {
  if (connected()) contain([&] { send(current_->session.tell(std::move(request), now())); });
}

void Client::announce_end(protocol::Key key) noexcept {
  contain([&] { current_->session.announce_end(key); });
}

std::shared_ptr<Call> Client::ask(protocol::Request request, Footprint* asker) {
  auto call = std::make_shared<Call>();
  ask(std::move(request), call, asker);
  return call;
}

void Client::ask(protocol::Request request, const std::shared_ptr<Call>& call, Footprint* asker) {
  call->lost = !connected();
  if (call->lost) return;
  const std::size_t size = encoded_size(request);
  if (auto refusal = current_->session.refusal(request, size)) {
    call->reply = std::move(*refusal);
    return;
  }
  if (const auto* fetch = std::get_if<protocol::Fetch>(&request)) {
    counters_.page_misses += fetch->pages.size();
  }
  call->round = counters_.round_trips + 1;
  try {
    if (size > Session::large_request) send(current_->session.tell({}, now()));
    send(current_->session.ask(std::move(request), call, asker, now()));
  } catch (const std::exception&) {
    broken_ = call->lost = true;
    throw;
  }
}

bool Client::await(Lock& lock, const Call& call, Time& deadline, Time latest) {
  const Time began = now();
  for (const Time due = deadline;; wait(lock, std::min(deadline, latest))) {
    drop_if_broken();
    deadline = call.headway.put_off(due, began);
    if (call.done() || over(deadline)) break;
    if (now() >= latest) return false;
  }
  if (!Unattended::here()) counters_.round_trips = std::max(counters_.round_trips, call.round);
  timed_out_ |= !call.done();
  return call.reply.has_value();
}

bool Client::await(Lock& lock, const Call& call, Patience& patience) {
  const bool answered = await(lock, call, patience.deadline);
  if (call.lost) patience.note_lost();
  return answered;
}

bool Client::await(Lock& lock, const Call& call) {
  Time until = deadline();
  return await(lock, call, until);
}

protocol::Reply Client::insist(Lock& lock, const protocol::Request& request, Patience& patience) {
  for (;;) {
    await_session(lock, patience.deadline);
    const std::uint64_t session = counters_.sessions;
    const std::shared_ptr<Call> call = ask(request);
    if (await(lock, *call, patience) && current_ && counters_.sessions == session) {
      return std::move(*call->reply);
    }
    if (over(patience.deadline)) throw Unavailable("the server did not answer in time; try again");
  }
}

}  // namespace strake::client
