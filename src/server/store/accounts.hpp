#pragma once
#include <chrono>
#include <map>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "model/grants.hpp"
#include "model/redo.hpp"
#include "model/role.hpp"
#include "model/trail.hpp"

// Who may connect and where the archive is, and the log's records that change that. Nothing here
// lets its holder connect, so it may go to backups and archives as it is.
namespace strake {

struct Account {
  Role role = Role::read_only;
  // Random. A name that is revoked and added again gets a new salt, and so a new secret.
  std::string salt;
  // Hashes of the secrets that prove it. Each restore adds one.
  std::vector<std::string> verifiers;

  bool operator==(const Account&) const = default;
};

struct RestoreSource {
  std::uint64_t history = 0;
  CommitNumber commit = 0;

  bool operator==(const RestoreSource&) const = default;
};

struct ServerIdentity {
  std::string tls;        // The private key whose public half is in every URL.
  std::string keys_hash;  // Tells which file of keys the accounts' secrets are derived from.
  std::string origin;     // The first public key, which neither restores nor rekeys alter.
  // These two are for a restore of an earlier history. The digests of all the salts
  // and keys that were revoked or replaced, and the states that the database was restored from.
  std::vector<std::uint64_t> ended;
  std::vector<RestoreSource> sources;

  bool operator==(const ServerIdentity&) const = default;
};

// Which archive the database has.
struct ArchiveSetting {
  std::uint64_t identity = 0;  // Random. The archive's folder holds it, at whatever path.
  std::string path;            // Absolute. Empty if the database has never had an archive.
  std::uint64_t history = 0;   // The one that was given it. A later one only knows of it.
  bool stopped = false;

  bool operator==(const ArchiveSetting&) const = default;
};

struct Accounts {
  std::map<std::string, Account, std::less<>> by_name;
  // These four are those of the last record.
  std::uint64_t revision = 0;
  std::uint64_t epoch = 0;
  CommitNumber after = 0;
  std::chrono::system_clock::time_point changed;
  ServerIdentity server;
  ArchiveSetting archive;
  Grants grants;  // They name only present accounts, so each is tied to one salt.
  // When each was added, unless that was before format 7.
  std::map<std::string, std::chrono::system_clock::time_point, std::less<>> added;

  bool operator==(const Accounts&) const = default;
};

struct AccountAdded {
  std::string name;
  Account account;
};

struct AccountDate {
  std::string name;
  std::chrono::system_clock::time_point added;
};

struct AccountRevoked {
  std::string name;
};

// For a new database, an upgraded one, or new keys.
struct AccountsReplaced {
  ServerIdentity server;
  std::vector<AccountAdded> accounts;
  ArchiveSetting archive;
  Grants grants;
  std::vector<AccountDate> dates;
};

// The same in format 6. It is only read.
struct Format6AccountsReplaced {
  ServerIdentity server;
  std::vector<AccountAdded> accounts;
  ArchiveSetting archive;
  Grants grants;
};

// Likewise for formats 4 and 5.
struct Format4AccountsReplaced {
  ServerIdentity server;
  std::vector<AccountAdded> accounts;
};

struct NotedGrantChange {
  GrantChange change;
  trail::Note note{};  // For the trail.
};

// The order is that of their types on disk.
using AccountChange =
    std::variant<Format4AccountsReplaced, AccountAdded, AccountRevoked, Format6AccountsReplaced,
                 ArchiveSetting, NotedGrantChange, AccountsReplaced>;

struct AccountRecord {
  std::uint64_t revision = 0;  // Rises with each record.
  std::uint64_t epoch = 0;     // The one that logged it.
  CommitNumber after = 0;      // It lies between this commit and the next.
  std::chrono::system_clock::time_point time;
  AccountChange change;
};

[[nodiscard]] std::uint64_t digest_of(std::string_view salt_or_key);
void note_ended(ServerIdentity& server, std::string_view salt_or_key);

// Whether it needs no record before it.
[[nodiscard]] bool replaces_all(const AccountRecord& record);
// Whether it revokes an account or takes a grant away. A full disk must not stop either.
[[nodiscard]] bool takes_rights_away(const AccountRecord& record);
// Throws Malformed for a role that this version does not know.
void apply_record(Accounts& accounts, const AccountRecord& record);
// The one record that makes these accounts of any others.
[[nodiscard]] AccountRecord as_record(const Accounts& accounts);

}  // namespace strake
