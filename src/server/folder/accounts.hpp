#pragma once
#include <array>
#include <chrono>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "model/role.hpp"
#include "protocol/replies.hpp"

namespace strake {

// Only `tls` ever leaves the database's folder.
struct Keys {
  std::string tls;       // The private key that proves the server.
  std::string signing;   // For the core's witnesses.
  std::string accounts;  // Every account's secret is derived from it.
};

// Holds nothing secret. A name that is revoked and added again gets a new salt, so a new secret.
struct Account {
  Role role = Role::read_only;
  std::string salt;
  // Hashes of the secrets that it had before a restore, which still prove it.
  std::vector<std::string> verifiers;

  bool operator==(const Account&) const = default;
};

struct Accounts {
  std::map<std::string, Account, std::less<>> by_name;
  std::uint64_t revision = 0;  // Rises with each change.
  std::chrono::system_clock::time_point changed;
  std::vector<std::uint64_t> ancestors;  // Checksums of the last few credentials that led to these.
  std::string origin;  // The server's public key at their first change, which no later one alters.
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
// Takes the same time whichever part of `secret` is wrong.
[[nodiscard]] bool proves(std::string_view secret, const Keys& keys, std::string_view name,
                          const Account& account);

// For a backup or an archive: the server's identity, and enough to check a secret but not to make
// one, nor to sign anything.
[[nodiscard]] protocol::Credentials export_credentials(const Keys& keys, Accounts accounts);
// The files of a new database at which the same URLs work. Throws Malformed.
[[nodiscard]] protocol::Credentials import_credentials(const protocol::Credentials& exported);
[[nodiscard]] std::uint64_t revision_of(const protocol::Credentials& credentials);
[[nodiscard]] std::string tls_key_of(const protocol::Credentials& credentials);
// The same for all credentials that come from one `init` or load, across restores and rekeys.
[[nodiscard]] std::string origin_of(const protocol::Credentials& credentials);
// Notes that `accounts` are now being made from `parent`.
void descend(Accounts& accounts, const protocol::Credentials& parent);
[[nodiscard]] bool descends_from(const protocol::Credentials& credentials,
                                 const protocol::Credentials& ancestor);

// The files' formats. The parsers throw Malformed, and never repeat the text.
[[nodiscard]] std::string to_text(const Keys& keys);
[[nodiscard]] std::string to_text(const Accounts& accounts);
[[nodiscard]] std::string to_first_format(const Accounts& accounts);
[[nodiscard]] Keys parse_keys(std::string_view text);
[[nodiscard]] Accounts parse_accounts(std::string_view text);
// The first format has no checksum, and was exported with every key.
[[nodiscard]] bool has_first_format(std::string_view text);

}  // namespace strake
