#include "runtime/roster.hpp"

#include <spdlog/spdlog.h>
#include <strake/errors.hpp>

namespace strake::server {

std::vector<std::string> Roster::refresh() {
  std::optional<Accounts> fresh;
  try {
    fresh = folder_.accounts_if_changed(seen_);
    folder_.check_keys();
    vitals_.on_credentials(std::nullopt);
  } catch (const Error& error) {
    vitals_.on_credentials(error.what());
  }
  if (!fresh) return {};

  std::vector<std::string> revoked;
  for (const auto& [name, account] : accounts_.by_name) {
    const auto found = fresh->by_name.find(name);
    if (found != fresh->by_name.end() && found->second == account) continue;
    spdlog::info("the account {} is revoked", name);
    revoked.push_back(name);
  }
  accounts_ = std::move(*fresh);
  return revoked;
}

std::optional<Role> Roster::verify(const std::string& name, std::string_view secret) const {
  // An unknown name costs the same work, so the time taken does not tell which names exist.
  const auto found = accounts_.by_name.find(name);
  const bool known = found != accounts_.by_name.end();
  const Account account = known ? found->second : Account{};
  const bool right = proves(secret, folder_.keys(), name, account);
  return known && right ? std::optional(account.role) : std::nullopt;
}

}  // namespace strake::server
