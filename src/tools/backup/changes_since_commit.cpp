#include "backup/changes_since_commit.hpp"

#include "backup/later_grants.hpp"

namespace strake::backup {
namespace {

bool has_account(const Accounts& accounts, const std::string& name, const Account& account) {
  const auto found = accounts.by_name.find(name);
  return found != accounts.by_name.end() && found->second.salt == account.salt;
}

}  // namespace

ChangesSinceCommit::ChangesSinceCommit(const Accounts& of_commit, const Accounts& of_backup)
    : lasting_(of_commit.grants) {
  for (const auto& [name, account] : of_commit.by_name) {
    if (has_account(of_backup, name, account)) continue;
    lasting_.forget(name);
    kept_.push_back(name + " was revoked");
    kept_changes_.emplace_back(AccountRevoked{name});
  }
  for (const auto& [line, change] : keep_ungrants(lasting_, of_backup.grants, {})) {
    kept_.push_back(line);
    if (change) kept_changes_.push_back(as_kept(*change, line));
  }
  for (const auto& [name, account] : of_backup.by_name) {
    if (has_account(of_commit, name, account)) continue;
    added_.push_back(name);
    undone_.push_back(name + " was added");
  }
  std::ranges::move(later_grants(of_commit, of_backup), std::back_inserter(undone_));
}

void ChangesSinceCommit::undo_additions(Accounts& accounts) const {
  for (const std::string& name : added_) accounts.by_name.erase(name);
  Grants grants = lasting_;
  std::ignore = keep_ungrants(grants, accounts.grants, {});
  accounts.grants = std::move(grants);
}

std::vector<std::string> ChangesSinceCommit::warnings() const {
  return describe_later_changes(kept_, undone_);
}

}  // namespace strake::backup
