#pragma once
#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "model/role.hpp"

namespace strake {

// Made once, by `strake init`.
struct Keys {
  std::string tls;       // The private key that proves the server.
  std::string signing;   // For the core's witnesses.
  std::string accounts;  // Every account's secret is derived from it.
};

// Holds nothing secret. A name that is revoked and added again gets a new salt, so a new secret.
struct Account {
  Role role = Role::read_only;
  std::string salt;

  bool operator==(const Account&) const = default;
};

using Accounts = std::map<std::string, Account, std::less<>>;

// A revocation is for ever, so any two copies can be merged, however old either is.
struct AccountBook {
  Accounts accounts;
  std::set<std::string> revoked;  // Salts.
  bool first_format = false;      // It was read from format 1, which kept no revocations.

  void revoke(Accounts::iterator account);
  // Adds the other's accounts and revocations. Of two accounts with one name, the other's is
  // revoked.
  void merge(const AccountBook& other);
};

inline constexpr std::string_view first_administrator = "admin";
// In the order of Role.
inline constexpr std::array<std::string_view, 3> role_names = {"read-only", "read-write",
                                                               "administrator"};

[[nodiscard]] std::string_view name_of(Role role);
// Throws Misuse.
[[nodiscard]] Role role_named(std::string_view name);

[[nodiscard]] Keys new_keys();
[[nodiscard]] Account new_account(Role role);
[[nodiscard]] std::string secret_of(const Keys& keys, std::string_view name,
                                    const Account& account);
// Nothing if there is no such account or the secret is wrong.
[[nodiscard]] std::optional<Role> verify(const Keys& keys, const Accounts& accounts,
                                         std::string_view name, std::string_view secret);

// The files' formats. The parsers throw Malformed, and never repeat the text.
[[nodiscard]] std::string to_text(const Keys& keys);
[[nodiscard]] std::string to_text(const AccountBook& book);
[[nodiscard]] Keys parse_keys(std::string_view text);
[[nodiscard]] AccountBook parse_accounts(std::string_view text);

}  // namespace strake
