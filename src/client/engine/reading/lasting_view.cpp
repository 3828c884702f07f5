// How a view of a revision reads on after a restart or a failover. A revision is the same on every
// member, so all that the view has read stays right.
#include <strake/errors.hpp>

#include "engine/reading/participant.hpp"

namespace strake::client {

bool Participant::may_rejoin() {
  return lasting_ && attached_ && current() == nullptr && footprint_.failure &&
         footprint_.failure->cause == protocol::Cause::unavailable && !client_.link_->interrupted();
}

void Participant::rejoin() STRAKE_UNCHECKED {
  Lock lock(client_.mutex_, std::adopt_lock);  // It goes back to the caller.
  try {
    rejoin(lock);
  } catch (...) {
    lasting_.reset();
    failure_raised_ = true;
    lock.release();
    throw;
  }
  lock.release();
}

// It leaves the view sound, or else failed for good.
void Participant::rejoin(Lock& lock) {
  using protocol::Cause;
  for (const Time deadline = client_.deadline(); may_rejoin() && !client_.over(deadline);) {
    timed_out_ = true;  // If this throws, so that no rerun waits as long again.
    Session& session = client_.await_session(lock, deadline).session;
    timed_out_ = false;
    if (client_.counters_.restores != lasting_->restores) break;
    session_ = client_.counters_.sessions;
    footprint_.failure.reset();
    session.attach(footprint_);
    client_.contain([&]() STRAKE_REQUIRES(client_mutex) { client_.plan_ticks(); });

    const protocol::JoinRevision join{footprint_.key, lasting_->revision};
    const auto call = client_.ask(protocol::RevisionRequest(join), &footprint_);
    if (!answered(lock, *call)) {
      fail_unanswered();
    } else if (const auto* refusal = std::get_if<protocol::Failure>(&*call->reply)) {
      const bool dropped = refusal->cause == Cause::not_found;
      footprint_.fail({dropped ? Cause::snapshot_expired : refusal->cause, refusal->message});
    } else if (std::get<protocol::Joined>(*call->reply).commit != footprint_.snapshot) {
      footprint_.fail({Cause::snapshot_expired, "the revision has been dropped and made again"});
    }
  }
  if (footprint_.failure) lasting_.reset();
}

bool Participant::ask_again(Call& call) {
  if (!call.lost || !lasting_ || client_.link_->interrupted()) return false;
  raise_failure();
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
