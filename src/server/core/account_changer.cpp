#include "core/account_changer.hpp"

#include "base/check.hpp"

namespace strake::core {

void AccountChanger::begin(AccountRecord record, std::vector<ConnectionId> ended, Done done) {
  check(!change_, "accounts change one at a time");
  change_ = {std::move(record), std::move(ended), std::move(done)};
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
  for (const ConnectionId connection : change_->ended) {
    host_.send(connection, {.frame = Failure{Cause::denied,
                                             "the account has been revoked; ask the administrator "
                                             "for a new URL"}});
    host_.close(connection);
  }
  const Done done = std::move(change_->done);
  change_.reset();
  done(Admission::granted);
}

}  // namespace strake::core
