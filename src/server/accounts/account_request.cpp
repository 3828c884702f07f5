#include "accounts/account_request.hpp"

#include <fmt/core.h>
#include <strake/errors.hpp>

#include "net/crypto.hpp"
#include "net/url.hpp"

namespace strake {

// The subject of every account's secret has a colon.
std::string command_secret(const Keys& keys) {
  return net::derive_secret(keys.accounts, "command");
}

void check_request(const AccountRequest& request) {
  if (request.kind != AccountRequest::Kind::add) return;
  if (!net::is_account_name(request.name)) {
    throw Misuse("an account's name is 1 to 64 letters, digits, dots, dashes and underscores");
  }
  if (request.role > last_role || !net::is_hex(request.salt, net::secret_bytes)) {
    throw Misuse("the account's role or salt is malformed");
  }
}

std::optional<protocol::Failure> refusal_of(const AccountRequest& request,
                                            const Accounts& accounts) {
  if (request.kind != AccountRequest::Kind::add || accounts.grants.group(request.name) == nullptr) {
    return std::nullopt;
  }
  return protocol::Failure{
      protocol::Cause::already_exists,
      fmt::format("there is a group named {}; give the account another name", request.name)};
}

std::optional<AccountRecord> record_for(const AccountRequest& request, const Accounts& accounts,
                                        const Keys& keys) {
  const auto& [kind, name, salt, role, archive] = request;
  const auto found = accounts.by_name.find(name);
  AccountRecord record{accounts.revision + 1};
  if (kind == AccountRequest::Kind::add && found == accounts.by_name.end()) {
    record.change = AccountAdded{name, make_account(keys, name, role, salt)};
  } else if (kind == AccountRequest::Kind::revoke && found != accounts.by_name.end() &&
             found->second.salt == salt) {
    record.change = AccountRevoked{name};
  } else if (kind == AccountRequest::Kind::change_archive) {
    ArchiveSetting next =
        archive.stopped && !accounts.archive.path.empty() ? accounts.archive : archive;
    next.stopped = archive.stopped;
    if (next == accounts.archive) return std::nullopt;
    record.change = std::move(next);
  } else {
    return std::nullopt;
  }
  return record;
}

AccountAnswer answer_to(const AccountRequest& request, const Accounts& accounts, bool changed) {
  const auto found = accounts.by_name.find(request.name);
  if (found == accounts.by_name.end()) return {changed};
  return {changed, found->second.salt};
}

protocol::Failure no_room_for_accounts() {
  return {protocol::Cause::storage_full,
          "the database's disk has no room for the change; free some space and try again"};
}

void report_no_account(const std::string& name) {
  throw NotFound(
      fmt::format("there is no account named {}; `strake user list DIR` shows them", name), {});
}

}  // namespace strake
