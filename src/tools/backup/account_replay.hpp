#pragma once
#include "backup/archive_reader.hpp"

namespace strake::backup {

// Carries accounts forward through an archive's records, which may repeat.
//
// Release 0.2 had no such records. It logged whole credentials when it noticed a change, and kept
// the newest in a file of their own. Only this class knows of that.
class AccountReplay {
 public:
  AccountReplay() = default;
  explicit AccountReplay(const protocol::Credentials& of_backup);

  // Passes over what is not about accounts. Throws Corrupt for another copy's record.
  void take(const ArchiveRecord& record);
  // Once the log has ended. Adds to `doubts` why there may be later changes. Throws Corrupt or
  // DiskError.
  void take_unlogged(const ArchiveReader& archive, std::vector<std::string>& doubts);

  // Nothing until it has been given a whole set.
  [[nodiscard]] const std::optional<Accounts>& accounts() const { return accounts_; }

 private:
  void take_record(const AccountRecord& record);
  [[nodiscard]] bool is_later(const protocol::Credentials& credentials) const;
  void take_released(const protocol::Credentials& credentials);

  std::optional<Accounts> accounts_;
  std::optional<protocol::Credentials> released_;  // Their text, if release 0.2 or 0.1 wrote it.
  bool past_backup_ = false;                       // A commit lies between the backup and here.
};

}  // namespace strake::backup
