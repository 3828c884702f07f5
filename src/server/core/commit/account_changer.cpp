#include "core/commit/account_changer.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace strake::core {

Failure farewell_for(const AccountRecord& record) {
  if (std::holds_alternative<AccountRevoked>(record.change)) {
    return {Cause::denied, "the account has been revoked; ask the administrator for a new URL"};
  }
  return {Cause::unavailable, "the account has lost a right, which ends its sessions"};
}

void AccountChanger::begin(AccountRecord record, std::vector<std::string> losers,
                           std::span<Session* const> ended, Done done) {
  check(!change_, "accounts change one at a time");
  change_ = {std::move(record), std::move(losers), {}, std::move(done)};
  for (const Session* session : ended)
    change_->ended.push_back({session->holder, session->responder});
  try_to_append(*change_);
}

void AccountChanger::try_to_append(Change& change) {
  const auto is_logging = [&](const std::string& name) {
    return committer_.may_be_logging_for(name);
  };
  if (std::ranges::any_of(change.losers, is_logging)) return;
  change.position = committer_.log_accounts(change.record);
}

void AccountChanger::on_forced(LogPosition through) {
  if (!change_) return;
  if (!change_->position) return try_to_append(*change_);
  if (*change_->position > through) return;
  const Failure farewell = farewell_for(change_->record);
  for (const auto& [holder, responder] : change_->ended) {
    sessions_.hang_up(holder->mailbox, responder, farewell);
  }
  const Done done = std::move(change_->done);
  change_.reset();
  done(Admission::granted);
}

}  // namespace strake::core
