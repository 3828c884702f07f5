#pragma once
#include <array>
#include <string>
#include <string_view>

#include "model/lineage.hpp"
#include "protocol/replies.hpp"
#include "store/accounts.hpp"

namespace strake {

// Only `tls` ever leaves the file that holds them.
struct Keys {
  std::string tls;       // The private key that proves the server.
  std::string signing;   // For the core's witnesses.
  std::string accounts;  // Every account's secret is derived from it.
};

// All that lets clients into a database.
struct Credentials {
  Keys keys;
  Accounts accounts;
};

inline constexpr std::string_view first_administrator = "admin";
// In the order of Role.
inline constexpr std::array<std::string_view, 4> role_names = {"read-only", "read-write",
                                                               "administrator", "limited"};

[[nodiscard]] std::string_view name_of(Role role);
// Throws Misuse.
[[nodiscard]] Role role_named(std::string_view name);

[[nodiscard]] Keys new_keys();
[[nodiscard]] std::string new_salt();
[[nodiscard]] std::string secret_of(const Keys& keys, std::string_view name, std::string_view salt);
[[nodiscard]] Account make_account(const Keys& keys, std::string_view name, Role role,
                                   std::string salt);
// Takes the same time whichever part of `secret` is wrong.
[[nodiscard]] bool proves(std::string_view secret, const Account& account);

// The same accounts for a server that has `keys`. Their earlier secrets still prove them.
[[nodiscard]] Accounts with_keys(Accounts accounts, const Keys& keys);
[[nodiscard]] bool has_keys(const Accounts& accounts, const Keys& keys);

// New keys, and one administrator.
[[nodiscard]] Credentials new_credentials();
// For a new database at which the same URLs work.
[[nodiscard]] Credentials import_credentials(Accounts accounts);

// What a restore needs to know of the folder that was backed up. Zero is unknown.
struct Exporter {
  Lineage lineage;
  std::vector<RestoreSource> adopted_from{};
  // Whether the accounts are known to be those of the backup's commit, with no later change.
  bool is_of_commit = false;
  std::optional<Accounts> of_commit{};  // Those, if not. They lack the server's keys.
};
// For a backup: the server's identity, and enough to check a secret but not to make one, nor to
// sign anything.
[[nodiscard]] protocol::Credentials export_credentials(const Accounts& accounts,
                                                       const Exporter& exporter = {});
[[nodiscard]] Exporter exporter_of(const protocol::Credentials& exported);
// Reads those of any release. This and the rest throw Malformed, and never repeat the text.
[[nodiscard]] Accounts parse_credentials(const protocol::Credentials& exported);
// Whether release 0.2 or 0.1 exported them.
[[nodiscard]] bool predates_account_records(const protocol::Credentials& credentials);
// Whether format 3 noted that `credentials` were made from `ancestor`.
[[nodiscard]] bool descends_from(const protocol::Credentials& credentials,
                                 const protocol::Credentials& ancestor);

// The file of keys.
[[nodiscard]] std::string to_text(const Keys& keys);
[[nodiscard]] Keys parse_keys(std::string_view text);
// The file of accounts that formats 1 and 3 had. It does not name the server's keys.
[[nodiscard]] Accounts parse_accounts(std::string_view text);
// The first format has no checksum, and was exported with every key.
[[nodiscard]] bool has_first_format(std::string_view text);

}  // namespace strake
