#include "engine/reading/participant.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "model/limits.hpp"

namespace strake::client {
namespace {

// A conflict does not, since an overruled reader carries on: its Loss says which it is. Nor does a
// denied read.
bool fails_transaction(const Call& call, protocol::Cause cause) {
  using enum protocol::Failure::Cause;
  const bool only_reads = call.expected == protocol::Reply(protocol::PageList{}).index();
  return cause == snapshot_expired || cause == unavailable || cause == storage_full ||
         (cause == denied && !only_reads);
}

template <class Table>
void keep_as_spare(Table& table, Table& spare) {
  constexpr std::size_t most_places = 256;
  if (spare.bucket_count() > 0 || table.bucket_count() > most_places) return;
  table.clear();
  table.swap(spare);
}

}  // namespace

Participant::Participant(Client& client, std::optional<protocol::Begin> begin)
    : client_(client), is_view_(!begin) {
  if (begin) client.require_more_than_views();
  Lock lock(client.mutex_);
  if (!client.connected()) client.await_session(lock, client.deadline());
  Session& session = client.current_->session;
  if (session.open_transactions() >= limits::open_transactions) {
    throw LimitExceeded(fmt::format("a connection may have {} transactions open; end some",
                                    limits::open_transactions));
  }
  session_ = client.counters_.sessions;
  history_ = session.witness().history;
  footprint_.key = ++client.last_key_;
  footprint_.began = client.now();
  footprint_.locking = !is_view_;
  if (begin) footprint_.begin = std::move(*begin);
  footprint_.begin.round_trip = client.pace_.round_trip();
  is_view_ ? footprint_.seen.swap(client.spare_seen_) : footprint_.holds.swap(client.spare_holds_);
  is_view_ ? footprint_.seen.reserve(session.usual_pages())
           : footprint_.holds.reserve(session.usual_pages());
  session.attach(footprint_);
  attached_ = true;
  client.contain([&]() STRAKE_REQUIRES(client_mutex) { client.plan_ticks(); });
}

Participant::~Participant() {
  const Lock lock(client_.mutex_);
  finish(false);
  is_view_ ? keep_as_spare(footprint_.seen, client_.spare_seen_)
           : keep_as_spare(footprint_.holds, client_.spare_holds_);
}

void Participant::finish(bool server_knows) noexcept {
  if (attached_) waits_.publish(footprint_.begin.retries);
  Client::Current* now = current();
  if (!std::exchange(attached_, false) || now == nullptr) return;
  client_.contain([&]() STRAKE_REQUIRES(client_mutex) {
    now->session.detach(footprint_, !server_knows);
    // Most transactions end between two ticks, and so need cost none.
    if (!now->session.awaits_answers()) client_.plan_ticks();
  });
  // Others may be waiting for its locks. A snapshot that is not shared can go later.
  if (footprint_.known && (footprint_.locking || shared_) && !server_knows) client_.tell();
}

void Participant::note_news() {
  if (client_.current_->session.note_news()) client_.tell();
}

void Participant::start_afresh() {
  client_.announce_end(std::exchange(footprint_.key, ++client_.last_key_));
  footprint_.locking = true;
  footprint_.known = false;
  footprint_.commit_sent = false;
  footprint_.begin.reserved.clear();
  footprint_.begin.expected.clear();
  footprint_.begin.last_loss = {};
  footprint_.overruled.reset();
  footprint_.undisclosed_pages.clear();
}

Client::Current* Participant::current() {
  return client_.current_ && client_.counters_.sessions == session_ ? &*client_.current_ : nullptr;
}

void Participant::raise_failure() {
  client_mutex.assume_held();
  if (footprint_.failure) {
    Patience patience(client_.deadline());
    raise_failure(patience);
  }
}

void Participant::raise_failure(Patience& patience) {
  if (may_rejoin()) rejoin(patience);
  if (!footprint_.failure) return;
  lasting_.reset();
  failure_raised_ = true;
  // Its session ended before the connection knew why.
  if (client_.went_back_ && footprint_.failure->cause == protocol::Cause::unavailable) {
    client_.raise_if_barred();
  }
  reword_(*footprint_.failure).raise();
}

void Participant::fail(const protocol::Failure& why) {
  lasting_.reset();
  footprint_.fail(why);
}

ClaimedObjects::State Participant::state() const {
  return {client_.counters_.restores,
          footprint_.snapshot.value_or(client_.current_->session.horizon())};
}

void Participant::allow_trades(bool is_rerun_if_lost) {
  const Lock lock(client_.mutex_);
  footprint_.absences.allow_trades();
  if (is_rerun_if_lost && footprint_.begin.retries == 0) footprint_.absences.allow_cached_reads();
}

void Participant::verify() {
  const Lock lock(client_.mutex_);
  raise_failure();
}

void Participant::enclose(bool encloses_others) {
  const Lock lock(client_.mutex_);
  if (footprint_.failure || !footprint_.locking) return;
  const void* const thread = client_.link_->thread();
  std::vector<protocol::Key> outer;
  for (Footprint* update : client_.current_->session.updates_run_by(thread)) {
    outer.push_back(update->key);
    update->has_enclosed = true;
  }
  if (encloses_others) footprint_.thread = thread;
  if (outer.empty() || std::exchange(outer_, outer) == outer) return;
  if (outer.size() > limits::enclosing_updates) outer.resize(limits::enclosing_updates);
  std::ignore = ask(protocol::Enclose{footprint_.key, std::move(outer)});
}

void Participant::enclose_during(const std::function<void()>& inner) {
  const auto run_by = [this](const void* thread) {
    const Lock lock(client_.mutex_);
    return std::exchange(footprint_.thread, thread);
  };
  const void* const before = run_by(client_.link_->thread());
  try {
    inner();
  } catch (...) {
    run_by(before);
    throw;
  }
  run_by(before);
}

protocol::SnapshotName Participant::share() {
  client_.require_more_than_views();
  Lock lock(client_.mutex_);
  raise_failure();
  if (!footprint_.snapshot) await(lock, *ask(protocol::Ping{}));  // C4
  shared_ = true;
  const Session& session = client_.current_->session;
  return {session.witness().history, session.witness().epoch, session.id(), footprint_.key,
          footprint_.snapshot.value()};
}

// The reply puts the horizon at or after the snapshot, which is all that Copy::valid_at needs.
void Participant::join(const protocol::SnapshotName& name) {
  Lock lock(client_.mutex_);
  raise_failure();
  footprint_.known = true;
  footprint_.snapshot = name.commit;
  const auto call = ask(protocol::JoinSnapshot{footprint_.key, name});
  std::ignore = expect<protocol::Done>(await(lock, *call));
}

protocol::Differences Participant::compare(Participant& from, protocol::Compare request) {
  Lock lock(client_.mutex_);
  request.from = from.footprint_.key;
  request.to = footprint_.key;
  for (Patience patience(client_.deadline());;) {
    do {
      raise_failure(patience);
      from.raise_failure(patience);  // This one's session may end again while it waits.
    } while (footprint_.failure);
    const auto call = client_.ask(protocol::RevisionRequest(request), &footprint_);
    const bool came = from.answered(lock, *call, patience);
    if (call->lost && may_rejoin() && from.may_rejoin()) continue;
    // A refusal does not say which has expired, so the caller decides whether this one has failed.
    protocol::Reply& reply = from.take_reply(lock, *call, came, patience);
    raise_failure(patience);
    return std::move(expect<protocol::Differences>(reply));
  }
}

std::shared_ptr<Call> Participant::ask(protocol::Request request) {
  if (!lasting_) return client_.ask(std::move(request), &footprint_);
  auto call = client_.ask(request, &footprint_);
  std::erase_if(lasting_->asked, [](const auto& earlier) { return earlier.first.expired(); });
  lasting_->asked.emplace_back(call, std::move(request));
  return call;
}

bool Participant::answered(Lock& lock, Call& call) {
  Patience patience(client_.deadline());
  return answered(lock, call, patience);
}

bool Participant::answered(Lock& lock, Call& call, Patience& patience) {
  const Time began = client_.now();
  const bool came = client_.await(lock, call, patience);
  // The server may be well into a commit before this thread begins to wait.
  call.parts.empty() ? waits_.add_reading(client_.now() - began)
                     : waits_.add_committing(client_.now() - std::min(began, call.sent));
  if (auto* committed = came ? std::get_if<protocol::Committed>(&*call.reply) : nullptr) {
    waits_.add(std::move(committed->waits));
  }
  timed_out_ |= !came && !call.lost;
  return came;
}

void Participant::fail_unanswered() {
  footprint_.fail(
      {protocol::Cause::unavailable,
       client_.link_->interrupted()
           ? "one of this transaction's waits was cancelled or interrupted; run it again"
           : "the server did not answer in time; run the transaction again"});
}

protocol::Reply& Participant::await(Lock& lock, Call& call) {
  Patience patience(client_.deadline());
  bool came = answered(lock, call, patience);
  while (!came && ask_again(call, patience)) came = answered(lock, call, patience);
  return take_reply(lock, call, came, patience);
}

protocol::Reply& Participant::take_reply(Lock& lock, Call& call, bool came, Patience& patience) {
  // An interrupted caller drops its result, so the transaction fails even if the reply came.
  if (!came || client_.link_->interrupted()) {
    lasting_.reset();
    fail_unanswered();
  } else if (const auto* failure = std::get_if<protocol::Failure>(&*call.reply)) {
    if (fails_transaction(call, failure->cause)) footprint_.fail(*failure);
  }
  raise_failure(patience);
  fetch_withheld(lock, call);
  return *call.reply;
}

}  // namespace strake::client
