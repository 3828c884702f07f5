#include "client/client.hpp"

#include <algorithm>

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "base/codec.hpp"
#include "base/probe.hpp"
#include "model/limits.hpp"

namespace strake::client {
namespace {

using namespace std::chrono_literals;
using protocol::Cause;
using protocol::Failure;

constexpr Duration connect_patience = 5s;

// A random time below `first`, doubled `doublings` times, and below `longest`.
Duration jitter(std::uint64_t random, Duration first, unsigned doublings, Duration longest) {
  const Duration range = std::min(first * (1 << std::min(doublings, 20U)), longest);
  return Duration(random % static_cast<std::uint64_t>(range.count()));
}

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
    if (attempt_ == 0) connect();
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
    ++attempt_;
    next_step_ = never;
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

protocol::Key Client::claim(std::span<const ObjectId> objects, const std::string& label) {
  check_label(label);
  if (objects.size() >= limits::claimed_objects) {
    throw LimitExceeded(
        fmt::format("a connection may claim fewer than {} objects", limits::claimed_objects));
  }
  Lock lock(mutex_);
  const protocol::Key key = ++last_key_;
  try {
    const protocol::TakeClaim request{key, label, by_page({objects.begin(), objects.end()})};
    std::ignore = insist<protocol::Done>(lock, request);
  } catch (const Unavailable&) {
    if (current_) current_->session.announce_end(key);  // It may yet be granted.
    throw;
  }
  current_->claims.insert(key);
  return key;
}

bool Client::holds(protocol::Key claim) {
  const Lock lock(mutex_);
  return current_ && current_->claims.contains(claim) && current_->session.alive(now());
}

void Client::release(protocol::Key claim) {
  Lock lock(mutex_);
  if (!current_ || current_->claims.erase(claim) == 0) return;
  current_->session.announce_end(claim);
  // Wait, so that whoever is told of the release next finds the objects free.
  std::ignore = await(lock, *ask(protocol::Ping{}), deadline());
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

void Client::back_off(unsigned retries) {
  Lock lock(mutex_);
  const Time until = now() + jitter(link_->random(), 100us, retries, 100ms);
  while (!over(until)) link_->wait(lock, until);
}

void Client::on_connected(Link::Attempt attempt) {
  const Lock lock(mutex_);
  if (attempt != attempt_) return;
  greeted_ = now();
  link_->send(encode(protocol::Hello{protocol::version, settings_.account, settings_.secret,
                                     settings_.label, witness_}));
}

void Client::on_frame(Link::Attempt attempt, Bytes frame) {
  Lock lock(mutex_, std::defer_lock);
  try {
    auto decoded = decode<protocol::ServerFrame>(frame);
    lock.lock();
    if (attempt != attempt_) return;
    ++counters_.messages_received;
    counters_.bytes_received += frame.size();
    take(std::move(decoded));
  } catch (const Malformed& error) {
    if (!lock) lock.lock();
    if (attempt != attempt_) return;
    drop({Cause::unavailable, fmt::format("it sent a bad message: {}", error.what())});
    cache_.clear();
  }
  lock.unlock();
  link_->wake();
}

void Client::take(protocol::ServerFrame frame) {
  if (const auto* failure = std::get_if<Failure>(&frame)) return drop(*failure);
  if (const auto* welcome = std::get_if<protocol::Welcome>(&frame)) {
    if (current_) throw Malformed("a second welcome");
    if (witness_ && witness_->history != welcome->state.history) {
      probe<"cache dropped for a new history">();
      ++counters_.restores;
      cache_.clear();
    }
    // Sequences start at random, so that nobody can abort a transaction by guessing its id.
    current_.emplace(
        Current{.session = {cache_, *welcome, greeted_}, .next_sequence = link_->random() >> 24});
    pace_.note_handshake(now() - greeted_);
    ++counters_.sessions;
    connecting_ = false;
    failed_attempts_ = 0;
    return;
  }
  if (!current_) throw Malformed("no welcome");
  auto& message = std::get<protocol::ServerMessage>(frame);
  current_->ids.note_adopted(message.notices.adopted);
  for (const protocol::Key watch : current_->feeds.take(message.notices)) {
    current_->session.announce_end(watch);
  }
  if (current_->session.receive(std::move(message), now())) {
    ++counters_.callbacks;
    send(current_->session.tell({}, now()));
  }
}

void Client::on_closed(Link::Attempt attempt, const Failure& why) {
  const Lock lock(mutex_);
  if (attempt == attempt_) drop(why);
}

void Client::on_tick() {
  const Lock lock(mutex_);
  const Time time = now();
  if (current_ ? current_->session.silent(time) : connecting_ && time >= next_step_) {
    drop({Cause::unavailable, "it has stopped answering"});
  } else if (current_) {
    if (const auto message = current_->session.tick(time)) send(*message);
  } else if (time >= next_step_) {
    connect();
  }
  plan_ticks();
}

void Client::plan_ticks() {
  const Time next = current_ ? current_->session.next_tick() : Time::min();
  if (std::exchange(next_tick_, next) != next) link_->rest_until(next);
}

void Client::connect() {
  connecting_ = true;
  next_step_ = now() + connect_patience * (1 + std::min(failed_attempts_, 3U));
  link_->connect(++attempt_);
}

void Client::drop(const Failure& why) {
  ++attempt_;
  link_->disconnect();
  connecting_ = false;
  // Clients that lose a server together come back spread out.
  next_step_ = now() + jitter(link_->random(), 125ms, failed_attempts_++, 1s);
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
  link_->wake();
}

Time Client::deadline() {
  const Time time = now();
  return settings_.timeout < never - time ? time + settings_.timeout : never;
}

Client::Current& Client::await_session(Lock& lock, Time deadline) {
  while (!current_) {
    if (trouble_.cause == Cause::denied) trouble_.raise();
    if (over(deadline)) {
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
  link_->send(encode(message));
}

std::shared_ptr<Call> Client::ask(protocol::Request request, Footprint* asker,
                                  std::vector<Redo> parts) {
  if (const auto* fetch = std::get_if<protocol::Fetch>(&request)) {
    counters_.page_misses += fetch->pages.size();
  }
  auto call = std::make_shared<Call>(Call{.parts = std::move(parts)});
  send(current_->session.ask(std::move(request), call, asker, now()));
  return call;
}

bool Client::await(Lock& lock, const Call& call, Time deadline) {
  while (!call.done() && !over(deadline)) link_->wait(lock, deadline);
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
