#include "core/rights/authority.hpp"

namespace strake::core {

Authority::Authority(Store& store)
    : owners_(store.owners()), names_(store), accounts_(store.accounts().value_or(Accounts())) {}

std::shared_ptr<const Rights> Authority::rights_of(const std::string& account) {
  const auto found = accounts_.by_name.find(account);
  const std::uint64_t digest =
      digest_of(found != accounts_.by_name.end() ? found->second.salt : account);
  const std::uint64_t tag = digest | 1;  // Zero is every other account's.
  return std::make_shared<const Rights>(account, tag, accounts_.grants.held_by(account), owners_,
                                        names_);
}

std::shared_ptr<const Access> Authority::access_for(const std::string& account) {
  std::weak_ptr<Access>& known = in_use_[account];
  std::shared_ptr<Access> access = known.lock();
  if (!access) known = access = std::make_shared<Access>(rights_of(account));
  return access;
}

std::vector<std::string> Authority::take(const AccountRecord& record) {
  apply_record(accounts_, record);
  if (const auto* revoked = std::get_if<AccountRevoked>(&record.change)) {
    in_use_.erase(revoked->name);
    return {revoked->name};
  }
  std::vector<std::string> narrowed;
  if (!std::holds_alternative<NotedGrantChange>(record.change) && !replaces_all(record))
    return narrowed;
  std::erase_if(in_use_, [](const auto& entry) { return entry.second.expired(); });
  for (const auto& [account, known] : in_use_) {
    const std::shared_ptr<Access> access = known.lock();
    if (!access) continue;
    auto rights = rights_of(account);
    if (!rights->include(*access->rights_in_core())) narrowed.push_back(account);
    access->set(std::move(rights));
  }
  return narrowed;
}

}  // namespace strake::core
