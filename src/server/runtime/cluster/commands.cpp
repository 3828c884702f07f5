// A member's end of `strake cluster`.
#include <spdlog/spdlog.h>
#include <boost/asio/post.hpp>

#include "net/crypto.hpp"
#include "runtime/cluster/member_host.hpp"

namespace strake::server {

void MemberHost::on_command(const Greeting& greeting, const MemberPort::Reply& reply) {
  const auto attend = [this, greeting, reply] {
    if (const auto refusal = refusal_of(greeting)) return reply(*refusal);
    Overview overview{.name = self_.name, .own_problems = store_.problems()};
    if (std::holds_alternative<AskInvitation>(greeting.request)) {
      overview.invitation = {grounds_.folder.keys(), file()};
    }
    post([this, overview, request = greeting.request, reply](Time now) mutable {
      if (const auto why = carry_out(request, now)) {
        return reply(protocol::Failure{protocol::Cause::unavailable, self_.name + ": " + *why});
      }
      overview.status = member_->status(now);
      reply(overview);
      if (dissolved_) net::asio::post(context_, leave_);  // Behind the reply.
    });
  };
  commands_.post([this, attend] { grounds_.alarm.guard(attend); });
}

std::optional<protocol::Failure> MemberHost::refusal_of(const Greeting& greeting) {
  using protocol::Cause;
  if (greeting.account.empty()) {
    if (net::same_secret(greeting.secret, secret_)) return std::nullopt;
    return protocol::Failure{Cause::denied, self_.name + " belongs to another cluster"};
  }
  auto accounts = store_.accounts();
  if (!accounts) {
    return protocol::Failure{Cause::unavailable,
                             self_.name + " has no accounts yet; name its folder instead of a URL"};
  }
  bool allowed = false;
  std::ignore =
      Roster(*std::move(accounts)).verify(greeting.account, greeting.secret, [&](Role role) {
        allowed = role == Role::administrator;
      });
  if (allowed) return std::nullopt;
  return protocol::Failure{Cause::denied,
                           "that needs the URL of one of this cluster's administrators"};
}

cluster::Member::Refusal MemberHost::carry_out(const Greeting::Request& request, Time now) {
  if (std::holds_alternative<Vouch>(request)) return member_->vouch(now);
  if (const auto* switching = std::get_if<SwitchOver>(&request)) {
    return member_->switch_over(switching->successor, now);
  }
  if (const auto* adding = std::get_if<AddMember>(&request)) {
    if (!is_well_formed(adding->added)) return "that is no member's name and address";
    return member_->add_member(adding->added, adding->replaced, now);
  }
  if (const auto* dissolving = std::get_if<Dissolve>(&request)) {
    try {
      // This waits for the disk, but nothing else is left to do.
      if (dissolving->survivor != self_.name) MemberFile::retire(grounds_.folder.directory());
    } catch (const Error& error) {
      return error.what();
    }
    dissolved_ = true;
    spdlog::info("the cluster is being dissolved");
  }
  return std::nullopt;
}

}  // namespace strake::server
