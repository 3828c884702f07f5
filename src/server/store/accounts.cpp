#include "store/accounts.hpp"

#include "base/codec.hpp"

namespace strake {
namespace {

void change(Accounts& accounts, const AccountAdded& added) {
  if (added.account.role > Role::administrator) throw Malformed("an account's role is unknown");
  accounts.by_name[added.name] = added.account;
}

void change(Accounts& accounts, const AccountRevoked& revoked) {
  accounts.by_name.erase(revoked.name);
}

void change(Accounts& accounts, const AccountsReplaced& replaced) {
  accounts.server = replaced.server;
  accounts.by_name.clear();
  for (const AccountAdded& added : replaced.accounts) change(accounts, added);
}

}  // namespace

void apply_record(Accounts& accounts, const AccountRecord& record) {
  std::visit([&](const auto& known) { change(accounts, known); }, record.change);
  accounts.revision = record.revision;
  accounts.epoch = record.epoch;
  accounts.after = record.after;
  accounts.changed = record.time;
}

AccountRecord as_record(const Accounts& accounts) {
  AccountsReplaced whole{accounts.server};
  for (const auto& [name, account] : accounts.by_name) whole.accounts.push_back({name, account});
  return {accounts.revision, accounts.epoch, accounts.after, accounts.changed, std::move(whole)};
}

}  // namespace strake
