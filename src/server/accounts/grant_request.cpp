#include "accounts/grant_request.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "accounts/account_request.hpp"
#include "net/url.hpp"

namespace strake {
namespace {

void require_name(const std::string& name) {
  if (net::is_account_name(name)) return;
  throw Misuse(
      "the name of an account or group is 1 to 64 letters, digits, dots, dashes and underscores");
}

// A grant to any other account would seem to limit it, and would not.
void require_limited(const std::string& name, const Accounts& accounts) {
  require_name(name);
  const auto found = accounts.by_name.find(name);
  if (found == accounts.by_name.end()) report_no_account(name);
  if (found->second.role == Role::limited) return;
  throw Misuse(
      fmt::format("the account {} is {}, and grants apply only to a limited one; revoke "
                  "it, and add it again with --role limited",
                  name, name_of(found->second.role)));
}

void require_group(const std::string& name, const Accounts& accounts) {
  require_name(name);
  if (accounts.grants.group(name) != nullptr) return;
  throw NotFound(fmt::format("there is no group named {}; `strake group list` shows them", name),
                 {});
}

void require_sound(const Grant& grant, const Accounts& accounts) {
  using enum Resource::Kind;
  const auto [kind, id] = grant.resource;
  const bool is_users = kind == file ? id >= system_files : kind == tree && id >= system_pages;
  if (!is_users || id > std::numeric_limits<std::uint32_t>::max() || grant.right > Right::write) {
    throw Misuse("a grant is to read, add to or write a file or an index");
  }
  if (kind == tree && grant.right == Right::add) {
    throw Misuse("an index has no totals to add to; grant read or write");
  }
  require_name(grant.who);
  if (accounts.grants.group(grant.who) != nullptr) return;
  if (!accounts.by_name.contains(grant.who)) {
    throw NotFound(fmt::format("there is no account or group named {}; `strake user list DIR` and "
                               "`strake group list` show them",
                               grant.who),
                   {});
  }
  require_limited(grant.who, accounts);
}

void require_sound(const GrantGiven& given, const Accounts& accounts) {
  require_sound(given.grant, accounts);
}

void require_sound(const GrantTaken& taken, const Accounts& accounts) {
  require_sound(taken.grant, accounts);
}

void require_sound(const GroupJoined& joined, const Accounts& accounts) {
  require_name(joined.group);
  if (accounts.by_name.contains(joined.group)) {
    throw AlreadyExists(
        fmt::format("there is an account named {}; give the group another name", joined.group));
  }
  for (const std::string& account : joined.accounts) require_limited(account, accounts);
}

void require_sound(const GroupLeft& left, const Accounts& accounts) {
  require_group(left.group, accounts);
  for (const std::string& account : left.accounts) require_limited(account, accounts);
}

void require_sound(const GroupDropped& dropped, const Accounts& accounts) {
  require_group(dropped.group, accounts);
}

}  // namespace

std::optional<AccountRecord> record_for(const NotedGrantChange& noted, const Accounts& accounts) {
  const GrantChange& change = noted.change;
  std::visit([&](const auto& known) { require_sound(known, accounts); }, change);
  Grants after = accounts.grants;
  after.apply(change);
  if (after == accounts.grants) return std::nullopt;
  return AccountRecord{.revision = accounts.revision + 1, .change = noted};
}

}  // namespace strake
