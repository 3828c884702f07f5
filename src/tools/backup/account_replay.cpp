#include "backup/account_replay.hpp"

#include <fmt/core.h>

#include "accounts/accounts.hpp"

namespace strake::backup {

AccountReplay::AccountReplay(const protocol::Credentials& of_backup)
    : accounts_(parse_credentials(of_backup)) {
  if (predates_account_records(of_backup)) released_ = of_backup;
}

void AccountReplay::take(const ArchiveRecord& record) {
  past_backup_ |= std::holds_alternative<WholeCommit>(record);
  if (const auto* change = std::get_if<AccountRecord>(&record)) take_record(*change);
  const auto* logged = std::get_if<protocol::Credentials>(&record);
  if (logged != nullptr && is_later(*logged)) take_released(*logged);
}

void AccountReplay::take_record(const AccountRecord& record) {
  if (!accounts_ || released_) {
    // An upgrade follows all that an earlier release wrote, whatever its revision.
    if (!replaces_all(record)) return;
    released_.reset();
    accounts_.emplace();
  } else if (mark_of(record).contradicts(mark_of(accounts_))) {
    throw Corrupt(
        "the archive was written by another copy of the database, whose accounts were changed "
        "differently. Use a backup and an archive of the same copy");
  } else if (record.revision <= accounts_->revision) {
    return;
  }
  apply_record(*accounts_, record);
}

// A lower revision alone does not tell: a change to an older file that was put back may have one.
// Those of 0.1 have no time, so only the order of the log tells, once it is past the backup.
bool AccountReplay::is_later(const protocol::Credentials& credentials) const {
  if (!released_) return !accounts_;
  const Accounts theirs = parse_credentials(credentials);
  if (theirs.revision >= accounts_->revision) return true;
  if (descends_from(*released_, credentials)) return false;
  return theirs.changed == accounts_->changed ? past_backup_ : theirs.changed > accounts_->changed;
}

void AccountReplay::take_released(const protocol::Credentials& credentials) {
  accounts_ = parse_credentials(credentials);
  released_ = credentials;
}

void AccountReplay::take_unlogged(const ArchiveReader& archive, std::vector<std::string>& doubts) {
  if (accounts_ && !released_) return;
  const std::string path = archive.released_accounts_path();
  if (archive.has_unfinished_change()) {
    doubts.push_back(fmt::format("a command of release 0.2 did not finish writing {}", path));
  }
  const auto newest = archive.released_accounts();
  if (!newest) {
    doubts.push_back(fmt::format("there is no {}", path));
    return;
  }
  if (released_ && (newest == released_ || descends_from(*released_, *newest))) return;
  const Accounts theirs = parse_credentials(*newest);
  if (!accounts_ || theirs.revision > accounts_->revision || theirs.changed > accounts_->changed) {
    take_released(*newest);
  } else {
    doubts.push_back(fmt::format("{} may be older or newer than the log", path));
  }
}

}  // namespace strake::backup
