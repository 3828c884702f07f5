#include "store/accounts.hpp"

#include <strake/text.hpp>

#include "base/codec.hpp"
#include "store/disk/frame.hpp"

namespace strake {
namespace {

void change(Accounts& accounts, const AccountAdded& added) {
  if (added.account.role > last_role) throw Malformed("an account's role is unknown");
  accounts.by_name[added.name] = added.account;
}

void change(Accounts& accounts, const AccountRevoked& revoked) {
  const auto entry = accounts.by_name.extract(revoked.name);
  if (entry) note_ended(accounts.server, entry.mapped().salt);
  accounts.grants.forget(revoked.name);
  accounts.added.erase(revoked.name);
}

void change(Accounts& accounts, const NotedGrantChange& noted) {
  accounts.grants.apply(noted.change);
}

void change(Accounts& accounts, const ArchiveSetting& archive) { accounts.archive = archive; }

void change(Accounts& accounts, const AccountsReplaced& replaced) {
  accounts.server = replaced.server;
  accounts.archive = replaced.archive;
  accounts.grants = replaced.grants;
  accounts.by_name.clear();
  for (const AccountAdded& added : replaced.accounts) change(accounts, added);
  accounts.added.clear();
  for (const auto& [name, added] : replaced.dates) accounts.added[name] = added;
}

void change(Accounts& accounts, const Format6AccountsReplaced& replaced) {
  change(accounts,
         AccountsReplaced{replaced.server, replaced.accounts, replaced.archive, replaced.grants});
}

void change(Accounts& accounts, const Format4AccountsReplaced& replaced) {
  change(accounts, AccountsReplaced{replaced.server, replaced.accounts});
}

}  // namespace

std::uint64_t digest_of(std::string_view salt_or_key) {
  return storage::checksum(bytes_of(salt_or_key), 0);
}

void note_ended(ServerIdentity& server, std::string_view salt_or_key) {
  server.ended.push_back(digest_of(salt_or_key));
}

bool replaces_all(const AccountRecord& record) {
  return std::holds_alternative<AccountsReplaced>(record.change) ||
         std::holds_alternative<Format6AccountsReplaced>(record.change) ||
         std::holds_alternative<Format4AccountsReplaced>(record.change);
}

bool takes_rights_away(const AccountRecord& record) {
  const auto* grant_change = std::get_if<NotedGrantChange>(&record.change);
  return grant_change != nullptr ? narrows(grant_change->change)
                                 : std::holds_alternative<AccountRevoked>(record.change);
}

void apply_record(Accounts& accounts, const AccountRecord& record) {
  std::visit([&](const auto& known) { change(accounts, known); }, record.change);
  if (const auto* added = std::get_if<AccountAdded>(&record.change))
    accounts.added[added->name] = record.time;
  accounts.revision = record.revision;
  accounts.epoch = record.epoch;
  accounts.after = record.after;
  accounts.changed = record.time;
}

AccountRecord as_record(const Accounts& accounts) {
  AccountsReplaced whole{
      .server = accounts.server, .archive = accounts.archive, .grants = accounts.grants};
  for (const auto& [name, account] : accounts.by_name) whole.accounts.push_back({name, account});
  for (const auto& [name, added] : accounts.added) {
    if (accounts.by_name.contains(name)) whole.dates.push_back({name, added});
  }
  return {accounts.revision, accounts.epoch, accounts.after, accounts.changed, std::move(whole)};
}

}  // namespace strake
