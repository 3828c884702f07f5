#include "core/rights/authority.hpp"

#include <algorithm>

namespace strake::core {

Authority::Authority(Store& store)
    : store_(store), names_(store), accounts_(store.accounts().value_or(Accounts())) {}

std::shared_ptr<const Rights> Authority::rights_of(const std::string& account) {
  const auto found = accounts_.by_name.find(account);
  const std::uint64_t digest =
      digest_of(found != accounts_.by_name.end() ? found->second.salt : account);
  const std::uint64_t tag = digest | 1;  // Zero is every other account's.
  Rights::Tables tables;
  for (const std::string& who : accounts_.grants.grantees_for(account)) {
    const std::span<const Grant> given = accounts_.grants.given_to(who);
    if (given.empty()) continue;
    std::weak_ptr<const GrantTable>& known = tables_[who];
    std::shared_ptr<const GrantTable> table = known.lock();
    if (!table) known = table = std::make_shared<const GrantTable>(given);
    tables.push_back(std::move(table));
  }
  const auto date = accounts_.added.find(account);
  const auto added =
      date != accounts_.added.end() ? date->second : std::chrono::system_clock::time_point();
  return std::make_shared<const Rights>(account, tag, added, std::move(tables), store_.owners(),
                                        names_);
}

std::vector<std::string> Authority::take(const AccountRecord& record) {
  std::vector<std::string> concerned = prepare_for(record);
  apply_record(accounts_, record);
  if (const auto* added = std::get_if<AccountAdded>(&record.change))
    accounts_.added[added->name] = store_.time_of_day();  // The log has yet to date the record.
  std::ranges::sort(concerned);
  concerned.erase(std::ranges::unique(concerned).begin(), concerned.end());
  return concerned;
}

std::vector<std::string> Authority::prepare_for(const AccountRecord& record) {
  if (const auto* noted = std::get_if<NotedGrantChange>(&record.change))
    return prepare_for(noted->change);
  if (const auto* revoked = std::get_if<AccountRevoked>(&record.change)) {
    tables_.erase(revoked->name);
    return {revoked->name};
  }
  std::vector<std::string> limited;
  if (!replaces_all(record)) return limited;
  tables_.clear();
  for (const auto& [name, account] : accounts_.by_name) {
    if (account.role == Role::limited) limited.push_back(name);
  }
  return limited;
}

std::vector<std::string> Authority::prepare_for(const GrantChange& change) {
  if (const auto* joined = std::get_if<GroupJoined>(&change)) return joined->accounts;
  if (const auto* left = std::get_if<GroupLeft>(&change)) return left->accounts;
  const Grant* grant = grant_in(change);
  const std::string& who = grant != nullptr ? grant->who : std::get<GroupDropped>(change).group;
  tables_.erase(who);
  const AccountGroup* group = accounts_.grants.group(who);
  return group != nullptr ? group->members : std::vector{who};
}

}  // namespace strake::core
