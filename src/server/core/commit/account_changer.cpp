#include "core/commit/account_changer.hpp"

#include "base/check.hpp"

namespace strake::core {

void AccountChanger::begin(AccountRecord record, std::span<Session* const> ended, Done done) {
  check(!change_, "accounts change one at a time");
  change_ = {std::move(record), {}, std::move(done)};
  for (const Session* session : ended)
    change_->ended.push_back({session->holder, session->responder});
  try_to_append(*change_);
}

void AccountChanger::try_to_append(Change& change) {
  const auto* revoked = std::get_if<AccountRevoked>(&change.record.change);
  if (revoked != nullptr && committer_.may_be_logging_for(revoked->name)) return;
  change.position = committer_.log_accounts(change.record);
}

void AccountChanger::on_forced(LogPosition through) {
  if (!change_) return;
  if (!change_->position) return try_to_append(*change_);
  if (*change_->position > through) return;
  for (const auto& [holder, responder] : change_->ended) {
    sessions_.hang_up(holder->mailbox, responder,
                      Failure{Cause::denied,
                              "the account has been revoked; ask the administrator for a new URL"});
  }
  const Done done = std::move(change_->done);
  change_.reset();
  done(Admission::granted);
}

}  // namespace strake::core
