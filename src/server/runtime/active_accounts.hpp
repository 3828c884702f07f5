#pragma once
#include <functional>
#include <mutex>

#include "accounts/accounts.hpp"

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

  // The rest is for the one thread that changes them, one record at a time.
  [[nodiscard]] const Accounts& accounts() const { return accounts_; }
  void begin(const AccountRecord& record);
  void end(const AccountRecord& record, bool durable);

 private:
  mutable std::mutex mutex_;
  Accounts accounts_;
  std::optional<std::string> revoking_;
};

}  // namespace strake::server
