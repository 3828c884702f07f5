#include "runtime/cluster/rights.hpp"

#include <fmt/core.h>

#include "net/crypto.hpp"
#include "runtime/accounts/active_accounts.hpp"

namespace strake::server {
namespace {

template <class... Requests>
bool asks_for(const Greeting& greeting) {
  return (std::holds_alternative<Requests>(greeting.request) || ...);
}

protocol::Failure denied(std::string why) { return {protocol::Cause::denied, std::move(why)}; }

std::optional<protocol::Failure> judge_invitation(const Rights& rights, const Greeting& greeting,
                                                  std::uint32_t issued) {
  if (!net::same_secret(greeting.secret, invitation_proof(rights.cluster_secret, issued))) {
    return denied(fmt::format(
        "that invitation is not for the cluster of {}; run `strake cluster invite DIR` on a member",
        rights.member));
  }
  if (!is_in_date(issued, rights.now)) {
    return denied(fmt::format(
        "that invitation has lapsed: by the clock of {}, it was not issued in the last hour. Run "
        "`strake cluster invite DIR` on that member",
        rights.member));
  }
  if (asks_for<AskOverview, AddMember, AskBootstrap>(greeting)) return std::nullopt;
  return denied("an invitation only makes a member");
}

std::optional<protocol::Failure> judge_account(const Rights& rights, const Greeting& greeting) {
  if (!asks_for<AskOverview, SwitchOver>(greeting)) {
    return denied("no account may do that; it needs a member's folder");
  }
  if (!rights.accounts) {
    return protocol::Failure{
        protocol::Cause::unavailable,
        rights.member + " has no accounts yet; name its folder instead of a URL"};
  }
  bool allowed = false;
  std::ignore =
      ActiveAccounts(*rights.accounts).verify(greeting.account, greeting.secret, [&](Role role) {
        allowed = role == Role::administrator;
      });
  if (allowed) return std::nullopt;
  return denied("that needs the URL of one of this cluster's administrators");
}

}  // namespace

std::optional<protocol::Failure> Rights::refusal_of(const Greeting& greeting) const {
  if (greeting.invited) return judge_invitation(*this, greeting, *greeting.invited);
  if (!greeting.account.empty()) return judge_account(*this, greeting);
  if (net::same_secret(greeting.secret, cluster_secret)) return std::nullopt;
  return denied(member + " belongs to another cluster");
}

bool comes_too_late(const Greeting& greeting, const cluster::Status& status) {
  const auto is_absent = [](const cluster::MemberStatus& member) {
    return member.role == cluster::Role::unknown;
  };
  return greeting.invited && asks_for<AskBootstrap>(greeting) &&
         status.members.size() >= cluster::full_cluster &&
         std::ranges::none_of(status.members, is_absent);
}

}  // namespace strake::server
