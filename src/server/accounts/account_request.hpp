#pragma once
#include <optional>
#include <string>
#include <variant>

#include "accounts/accounts.hpp"

// What `strake user` or `strake archive` asks of whoever has the store open. A request names one
// life of an account by its salt, so it is safe to repeat. docs/internals/protocol.md tells how it
// travels.
namespace strake {

struct AccountRequest {
  enum class Kind : std::uint8_t { find, add, revoke, change_archive };

  Kind kind = Kind::find;
  std::string name;
  std::string salt;
  Role role = Role::read_only;
  ArchiveSetting archive;  // One that is stopped keeps any identity and path that the log has.
};

struct AccountAnswer {
  static constexpr bool extensible = true;
  bool changed = false;                   // By this request, durably.
  std::optional<std::string> salt;        // Of the account that now has the name.
  std::optional<std::string> unarchived;  // Why the archive lacks a change, if it does.
};

// A command's first and only frame. Its first field tells it from a client's Hello.
struct CommandHello {
  static constexpr bool extensible = true;
  static constexpr std::uint32_t earlier = 0x8000'0001;  // Until 0.4.0.
  static constexpr std::uint32_t current = 0x8000'0003;

  std::uint32_t version = current;
  std::string secret;
  AccountRequest request;
};

// A Failure is encoded as in protocol::ServerFrame, so any release's refusal can be read.
using CommandReply = std::variant<protocol::Failure, AccountAnswer>;

// Proves access to the folder.
[[nodiscard]] std::string command_secret(const Keys& keys);
// Throws Misuse.
void check_request(const AccountRequest& request);
// Why it cannot be carried out on these accounts.
[[nodiscard]] std::optional<protocol::Failure> refusal_of(const AccountRequest& request,
                                                          const Accounts& accounts);
// The record that carries it out, or nothing if it would change nothing.
[[nodiscard]] std::optional<AccountRecord> record_for(const AccountRequest& request,
                                                      const Accounts& accounts, const Keys& keys);
// Once any such record has been applied.
[[nodiscard]] AccountAnswer answer_to(const AccountRequest& request, const Accounts& accounts,
                                      bool changed);
[[nodiscard]] protocol::Failure no_room_for_accounts();
[[noreturn]] void report_no_account(const std::string& name);

}  // namespace strake
