#pragma once
#include "store/accounts.hpp"

namespace strake::backup {

// A backup has the accounts of the moment when it was taken, which may have changed since its
// commit. For a restore to that commit, this treats those changes as LaterChanges does the rest.
class ChangesSinceCommit {
 public:
  ChangesSinceCommit(const Accounts& of_commit, const Accounts& of_backup);

  // Takes what was added out of the backup's accounts, or out of any that later changes have left.
  void undo_additions(Accounts& accounts) const;
  // What was taken away, for the restored trail.
  [[nodiscard]] const std::vector<AccountChange>& kept_changes() const { return kept_changes_; }
  [[nodiscard]] std::vector<std::string> warnings() const;

 private:
  std::vector<std::string> added_;  // Accounts.
  Grants lasting_;                  // What both had.
  std::vector<AccountChange> kept_changes_;
  std::vector<std::string> kept_;
  std::vector<std::string> undone_;
};

}  // namespace strake::backup
