// The calls about check-outs. The client keeps nothing of them: they are the account's.
#include <strake/errors.hpp>

#include "engine/work.hpp"

namespace strake::client {

// A change that went unanswered may still be on its way, and could undo a later one. Asking for its
// outcome makes sure that the server refuses it from then on (S3).
void Client::fence_unanswered_changes(Lock& lock) {
  while (!unanswered_changes_.empty()) {
    const TransactionId id = unanswered_changes_.back();
    if (id.history == await_session(lock, deadline()).session.witness().history) {
      lock.unlock();
      try {
        std::ignore = outcome(id);
      } catch (const HistoryDiscarded&) {  // NOLINT(bugprone-empty-catch): its server has gone.
      }
      lock.lock();
    }
    std::erase(unanswered_changes_, id);
  }
}

void Client::change_check_outs(const protocol::ChangeCheckOuts::Change& change) {
  Lock lock(mutex_);
  const Time until = deadline();
  const std::uint64_t history = await_session(lock, until).session.witness().history;
  const auto* breaks = std::get_if<protocol::BreakCheckOut>(&change);
  for (bool repeated = false;; repeated = true) {
    fence_unanswered_changes(lock);
    if (await_session(lock, until).session.witness().history != history) {
      throw HistoryDiscarded("the database was restored meanwhile; look at its check-outs again");
    }
    const TransactionId id = next_id();
    const std::shared_ptr<Call> call = ask(protocol::ChangeCheckOuts{id.sequence, change});
    if (await(lock, *call, until)) {
      const auto* failure = std::get_if<protocol::Failure>(&*call->reply);
      if (failure == nullptr) return;
      const bool gone = failure->cause == protocol::Cause::not_found;
      if (repeated && gone && breaks != nullptr && breaks->forget) return;
      if (failure->cause != protocol::Cause::unavailable || over(until)) failure->raise();
      lock.unlock();
      back_off(4);  // The log has no room yet.
      lock.lock();
    } else {
      unanswered_changes_.push_back(id);
      if (over(until)) {
        throw Unavailable(
            "the server did not answer in time, and may have changed the check-outs; make the same "
            "call again");
      }
    }
  }
}

void Work::drop(FileId file) {
  will_write();
  Lock lock = participant_.lock();
  participant_.raise_failure();
  const auto call = participant_.ask(protocol::DropFile{participant_.footprint().key, file});
  std::ignore = expect<protocol::Done>(participant_.await(lock, *call));
}

}  // namespace strake::client
