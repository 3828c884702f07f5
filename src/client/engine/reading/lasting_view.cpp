// How a view of a revision joins it, and reads on after a restart or a failover. A revision is the
// same on every member, so all that the view has read stays right.
//
// 1. Only the end of a session is outlasted, and only if no call has thrown it.
// 2. A request has one deadline, however many sessions it takes.
// 3. Rejoining leaves the footprint's pages where they are, since the Reader points into them.
// 4. It reads on only with the rights that it began with.
#include <strake/errors.hpp>

#include "engine/reading/participant.hpp"

namespace strake::client {

std::uint32_t Participant::join(const Revision& revision) {
  Lock lock(client_.mutex_);
  Patience patience(client_.deadline());
  footprint_.known = true;
  lasting_ = std::make_unique<Lasting>(Lasting{revision, client_.counters_.restores});
  if (!footprint_.failure) ask_to_join(lock, patience);
  raise_failure(patience);
  return lasting_->revision.id;
}

void Participant::ask_to_join(Lock& lock, Patience& patience) {
  using protocol::Cause;
  const protocol::JoinRevision join{footprint_.key, lasting_->revision, lasting_->rights};
  const auto call = client_.ask(protocol::RevisionRequest(join), &footprint_);
  if (!answered(lock, *call, patience)) return fail_unanswered();
  if (const auto* refusal = std::get_if<protocol::Failure>(&*call->reply)) {
    const bool dropped = refusal->cause == Cause::not_found && footprint_.snapshot;
    return footprint_.fail(dropped ? protocol::Failure{Cause::snapshot_expired, refusal->message}
                                   : *refusal);
  }
  const auto [commit, id, rights] = std::get<protocol::Joined>(*call->reply);
  if (footprint_.snapshot.value_or(commit) != commit) {
    return footprint_.fail(
        {Cause::snapshot_expired, "the revision has been dropped and made again"});
  }
  footprint_.snapshot = commit;
  lasting_->revision.id = id;
  lasting_->rights = rights;
}

bool Participant::may_rejoin() {
  return lasting_ && attached_ && current() == nullptr && footprint_.failure &&
         footprint_.failure->cause == protocol::Cause::unavailable && !client_.link_->interrupted();
}

void Participant::rejoin(Patience& patience) STRAKE_UNCHECKED {
  Lock lock(client_.mutex_, std::adopt_lock);  // It goes back to the caller.
  try {
    rejoin(lock, patience);
  } catch (...) {
    lasting_.reset();
    failure_raised_ = true;
    lock.release();
    throw;
  }
  lock.release();
}

void Participant::rejoin(Lock& lock, Patience& patience) {
  while (may_rejoin()) {
    timed_out_ = true;  // Unless it gets a session in time, so that no rerun waits as long again.
    if (client_.over(patience.deadline)) return;
    Session& session = client_.await_session(lock, patience.deadline).session;
    timed_out_ = false;
    if (client_.counters_.restores != lasting_->restores) return;
    session_ = client_.counters_.sessions;
    footprint_.failure.reset();
    session.attach(footprint_);
    client_.contain([&]() STRAKE_REQUIRES(client_mutex) { client_.plan_ticks(); });
    ask_to_join(lock, patience);
  }
}

bool Participant::ask_again(Call& call, Patience& patience) {
  if (!call.lost || !lasting_ || client_.link_->interrupted()) return false;
  raise_failure(patience);
  for (const auto& [asked, request] : lasting_->asked) {
    const std::shared_ptr<Call> same = asked.lock();
    if (same.get() != &call) continue;
    call = {};
    client_.ask(request, same, &footprint_);
    return true;
  }
  return false;
}

}  // namespace strake::client
