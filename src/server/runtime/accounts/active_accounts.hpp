#pragma once
#include <functional>

#include "accounts/accounts.hpp"
#include "base/mutex.hpp"

namespace strake::server {

// The accounts that a running server honours: those that are durable. Thread-safe.
class ActiveAccounts {
 public:
  enum class Finding : std::uint8_t {
    admitted,
    denied,     // There is no such account, or the secret is wrong.
    undecided,  // Its revocation is on the way to the log.
  };

  explicit ActiveAccounts(Accounts accounts) : accounts_(std::move(accounts)) {}

  // If the secret proves the account it calls `admit`, and no revocation begins meanwhile.
  [[nodiscard]] Finding verify(const std::string& name, std::string_view secret,
                               const std::function<void(Role)>& admit) const;
  // Whether a secret that proves the account is from before a restore, and so not from `keys`.
  [[nodiscard]] bool is_inherited(const std::string& name, std::string_view secret,
                                  const Keys& keys) const;

  // The rest is for the one thread that changes them, one record at a time. So that one may read
  // them without the mutex.
  [[nodiscard]] const Accounts& accounts() const STRAKE_UNCHECKED { return accounts_; }
  void begin(const AccountRecord& record);
  void end(const AccountRecord& record, bool durable);

 private:
  mutable Mutex mutex_;
  Accounts accounts_ STRAKE_GUARDED_BY(mutex_);
  std::optional<std::string> revoking_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::server
