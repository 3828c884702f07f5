#pragma once
#include <array>
#include <map>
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

// The files' formats. The parsers throw Malformed, and never repeat the text.
[[nodiscard]] std::string to_text(const Keys& keys);
[[nodiscard]] std::string to_text(const Accounts& accounts);
[[nodiscard]] Keys parse_keys(std::string_view text);
[[nodiscard]] Accounts parse_accounts(std::string_view text);

}  // namespace strake
