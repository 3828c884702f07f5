#include "server/roster.hpp"

#include <spdlog/spdlog.h>
#include <strake/errors.hpp>

#include "net/crypto.hpp"

namespace strake::server {

std::vector<std::string> Roster::refresh() {
  std::optional<Accounts> fresh;
  try {
    fresh = folder_.accounts_if_changed(seen_);
  } catch (const Error& error) {
    if (std::exchange(last_error_, error.what()) != error.what()) {
      spdlog::error("keeping the accounts as they were: {}", last_error_);
    }
  }
  if (!fresh) return {};

  std::vector<std::string> revoked;
  for (const auto& [name, account] : accounts_) {
    const auto found = fresh->find(name);
    if (found != fresh->end() && found->second == account) continue;
    spdlog::info("the account {} is revoked", name);
    revoked.push_back(name);
  }
  accounts_ = std::move(*fresh);
  last_error_.clear();
  return revoked;
}

std::optional<Role> Roster::verify(const std::string& name, std::string_view secret) const {
  // An unknown name costs the same work, so the time taken does not tell which names exist.
  const auto found = accounts_.find(name);
  const bool known = found != accounts_.end();
  const Account account = known ? found->second : Account{};
  const bool right = net::same_secret(secret, secret_of(folder_.keys(), name, account));
  return known && right ? std::optional(account.role) : std::nullopt;
}

}  // namespace strake::server
