#include "engine/participant.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "engine/rerunning.hpp"
#include "model/limits.hpp"

namespace strake::client {
namespace {

// A conflict does not, since an overruled reader carries on: its Loss says which it is.
bool fails_transaction(protocol::Cause cause) {
  using enum protocol::Failure::Cause;
  return cause == snapshot_expired || cause == unavailable || cause == storage_full ||
         cause == denied;
}

}  // namespace

Participant::Participant(Client& client, std::optional<protocol::Begin> begin)
    : client_(client), is_view_(!begin) {
  Lock lock(client.mutex_);
  if (!client.current_) client.await_session(lock, client.deadline());
  Session& session = client.current_->session;
  if (session.open_transactions() >= limits::open_transactions) {
    throw LimitExceeded(fmt::format("a connection may have {} transactions open; end some",
                                    limits::open_transactions));
  }
  session_ = client.counters_.sessions;
  id_origin_ = session.id_origin();
  footprint_.key = ++client.last_key_;
  footprint_.began = client.now();
  footprint_.locking = !is_view_;
  if (begin) footprint_.begin = std::move(*begin);
  reruns_ = footprint_.begin.retries;
  session.attach(footprint_);
  client.plan_ticks();
  attached_ = true;
}

Participant::~Participant() {
  if (!attached_) return;
  const Lock lock(client_.mutex_);
  finish(false);
}

void Participant::finish(bool server_knows) {
  if (attached_) waits_.publish(reruns_);
  Client::Current* now = current();
  if (!std::exchange(attached_, false) || now == nullptr) return;
  now->session.detach(footprint_, !server_knows);
  // Others may be waiting for its locks. A snapshot that is not shared can go later.
  if (footprint_.known && (footprint_.locking || shared_) && !server_knows) {
    client_.send(now->session.tell({}, client_.now()));
  }
}

void Participant::note_news(std::size_t writes) {
  Session& session = client_.current_->session;
  if (session.note_news(writes + std::exchange(footprint_.uncounted_ranges, 0)))
    client_.send(session.tell({}, client_.now()));
}

void Participant::start_afresh() {
  current()->session.announce_end(std::exchange(footprint_.key, ++client_.last_key_));
  footprint_.locking = true;
  footprint_.known = false;
  footprint_.overruled.reset();
  footprint_.undisclosed_pages.clear();
}

Client::Current* Participant::current() {
  return client_.current_ && client_.counters_.sessions == session_ ? &*client_.current_ : nullptr;
}

void Participant::raise_failure() const {
  const auto& failure = footprint_.failure;
  if (!failure) return;
  if (reword_ && failure->cause == protocol::Cause::conflict) reword_(*failure).raise();
  failure->raise();
}

void Participant::fail(const protocol::Failure& why) {
  const Lock lock(client_.mutex_);
  footprint_.fail(why);
  raise_failure();
  why.raise();
}

void Participant::verify() {
  const Lock lock(client_.mutex_);
  raise_failure();
}

// The server sees to those of the same session. One of another Database may be defeated once, as
// by any client. In a rerun it would be again and again, with this one committing each time.
void Participant::spare_enclosing_updates(std::span<const Redo> parts, std::uint64_t history,
                                          const HashMap<FileId, OpenPage>& open_pages) {
  if (footprint_.begin.yields) return;
  const Link::Thread thread = client_.link_->thread();
  for (Client* outer : Rerunning::clients(thread)) {
    if (outer == &client_) continue;
    const Lock lock(outer->mutex_);
    if (!outer->current_ || outer->current_->session.witness().history != history) continue;
    for (const Redo& part : parts) {
      if (const auto id = outer->current_->session.used_by(thread, part, open_pages)) {
        throw Misuse(fmt::format(
            "this update writes to object {}, which an update that encloses it has used through "
            "another Database; pass the outer transaction in, and write through that",
            fmt::underlying(*id)));
      }
    }
  }
}

protocol::SnapshotName Participant::share() {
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

void Participant::join(const RevisionName& name) {
  Lock lock(client_.mutex_);
  raise_failure();
  footprint_.known = footprint_.of_revision = true;
  const auto call = ask(protocol::JoinRevision{footprint_.key, name});
  footprint_.snapshot = expect<protocol::Joined>(await(lock, *call)).commit;
}

std::shared_ptr<Call> Participant::ask(protocol::Request request, std::vector<Redo> parts) {
  const bool commits = std::holds_alternative<protocol::Commit>(request);
  auto call = client_.ask(std::move(request), &footprint_, std::move(parts));
  if (commits) commit_ = call.get();
  return call;
}

bool Participant::answered(Lock& lock, const Call& call) {
  const Time began = client_.now();
  const bool came = client_.await(lock, call, client_.deadline());
  const Duration waited = client_.now() - began;
  &call == commit_ ? waits_.add_committing(waited) : waits_.add_reading(waited);
  if (const auto* committed = came ? std::get_if<protocol::Committed>(&*call.reply) : nullptr) {
    waits_.add(committed->waits);
  }
  timed_out_ |= !came && !call.lost;
  return came;
}

protocol::Reply& Participant::await(Lock& lock, Call& call) {
  if (!answered(lock, call)) {
    footprint_.fail({protocol::Cause::unavailable,
                     "the server did not answer in time; run the transaction again"});
  } else if (const auto* failure = std::get_if<protocol::Failure>(&*call.reply)) {
    if (fails_transaction(failure->cause)) footprint_.fail(*failure);
  }
  raise_failure();
  if (footprint_.ceiling != Footprint::no_ceiling) mind_ceiling(lock, *call.reply);
  return *call.reply;
}

}  // namespace strake::client
