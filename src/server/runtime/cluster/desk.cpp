#include "runtime/cluster/desk.hpp"

#include "net/crypto.hpp"

namespace strake::server {
namespace {

bool may_command(const Greeting& greeting, const Folder& folder, const Membership& membership) {
  if (greeting.account.empty()) {
    return net::same_secret(greeting.secret, membership.secret(folder.keys()));
  }
  return verify(folder.keys(), folder.accounts(), greeting.account, greeting.secret) ==
         Role::administrator;
}

}  // namespace

Answer attend_to(const Greeting& greeting, const Folder& folder, const Membership& membership,
                 Vitals& vitals) {
  using protocol::Cause;
  try {
    if (!may_command(greeting, folder, membership)) {
      return {protocol::Failure{Cause::denied,
                                "that needs the URL of one of this cluster's administrators"}};
    }
    Answer answer{.cluster = membership.cluster};
    for (const std::string& problem : vitals.own_problems()) {
      answer.own_problems.push_back(membership.member().name + ": " + problem);
    }
    if (const auto* asked = std::get_if<AskCredentials>(&greeting.request)) {
      if (!asked->accounts.empty()) folder.merge_accounts(parse_accounts(asked->accounts));
      answer.credentials = folder.credentials();
    }
    if (const auto* backup = std::get_if<NoteBackup>(&greeting.request))
      vitals.on_backup(backup->commit);
    return answer;
  } catch (const std::exception& error) {
    return {protocol::Failure{Cause::unavailable, error.what()}};
  }
}

}  // namespace strake::server
