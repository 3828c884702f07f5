#include "runtime/accounts/active_accounts.hpp"

#include "net/crypto.hpp"

namespace strake::server {

ActiveAccounts::Finding ActiveAccounts::verify(const std::string& name, std::string_view secret,
                                               const std::function<void(Role)>& admit) const {
  // An unknown name costs the same work, so the time taken does not tell which names exist.
  static const Account nobody = make_account(new_keys(), "", Role::read_only, new_salt());
  const MutexLock lock(mutex_);
  const auto found = accounts_.by_name.find(name);
  const bool known = found != accounts_.by_name.end();
  if (!proves(secret, known ? found->second : nobody) || !known) return Finding::denied;
  if (name == revoking_) return Finding::undecided;
  admit(found->second.role);
  return Finding::admitted;
}

bool ActiveAccounts::is_inherited(const std::string& name, std::string_view secret,
                                  const Keys& keys) const {
  const MutexLock lock(mutex_);
  const auto found = accounts_.by_name.find(name);
  return found != accounts_.by_name.end() && found->second.verifiers.size() > 1 &&
         !net::same_secret(secret, secret_of(keys, name, found->second.salt));
}

void ActiveAccounts::begin(const AccountRecord& record) {
  const MutexLock lock(mutex_);
  if (const auto* revoked = std::get_if<AccountRevoked>(&record.change)) revoking_ = revoked->name;
}

void ActiveAccounts::end(const AccountRecord& record, bool durable) {
  const MutexLock lock(mutex_);
  if (durable) apply_record(accounts_, record);
  revoking_.reset();
}

}  // namespace strake::server
