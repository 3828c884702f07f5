// A member's end of `strake cluster`.
#include <spdlog/spdlog.h>
#include <boost/asio/post.hpp>

#include "net/crypto.hpp"
#include "runtime/cluster/contact.hpp"
#include "runtime/cluster/member_host.hpp"
#include "runtime/cluster/overview.hpp"

namespace strake::server {
namespace {

constexpr Duration time_to_confirm = std::chrono::seconds(5);

protocol::Failure unconfirmed(const cluster::Name& member) {
  return {protocol::Cause::unavailable,
          member +
              " cannot tell whether that account has been revoked; bring another member back, or "
              "give `strake cluster vouch` a member's folder instead of a URL"};
}

protocol::Failure keys_withheld() {
  return {protocol::Cause::denied,
          "the cluster serves on the word of an account that may have been revoked; first run "
          "`strake cluster vouch DIR` on a member"};
}

bool makes_a_member(const Greeting::Request& request) {
  return std::holds_alternative<AskInvitation>(request) ||
         std::holds_alternative<AddMember>(request);
}

}  // namespace

void MemberHost::attend(const Greeting& greeting, const MemberPort::Reply& reply) {
  Overview overview{.name = self_.name, .own_problems = store_.problems()};
  note_lack_of_archive(overview.own_problems);
  if (std::holds_alternative<AskInvitation>(greeting.request)) {
    if (!greeting.account.empty()) key_holders_.add({as_key_holder(greeting.account)});
    overview.invitation = Invitation::from(resources_.folder, file());
  }
  const bool by_holder = std::holds_alternative<Vouch>(greeting.request) && has_keys(greeting);
  post([this, overview, request = greeting.request, by_holder, reply](Time now) mutable {
    if (const auto why = carry_out(request, by_holder, now)) {
      return reply(protocol::Failure{protocol::Cause::unavailable, self_.name + ": " + *why});
    }
    overview.status = status_at(now);
    overview.withholds_keys = withholds_keys_;
    reply(overview);
    if (dissolved_) net::asio::post(context_, leave_);  // Behind the reply.
  });
}

void MemberHost::on_command(const Greeting& greeting, const MemberPort::Reply& reply) {
  const auto inquire = [this, greeting, reply] {
    if (const auto doubt = doubt_about(greeting)) return reply(*doubt);
    attend(greeting, reply);
  };
  const auto admit = [this, greeting, reply, inquire] {
    // Only its store can tell who the administrators are.
    if (!greeting.account.empty()) store_.await_first_opening();
    const bool served = holds();
    const bool settled = store_.revocations_are_settled();
    if (const auto refusal = refusal_of(greeting)) return reply(*refusal);
    // Two disks may both lack a revocation. An account that has the keys gains nothing by that.
    if (makes_a_member(greeting.request) && !has_keys(greeting)) {
      if (!served) return reply(unconfirmed(self_.name));
      if (withholds_keys_) return reply(keys_withheld());
    }
    if (greeting.account.empty() || served ||
        std::holds_alternative<AskOverview>(greeting.request)) {
      return attend(greeting, reply);
    }
    if (!settled) return reply(unconfirmed(self_.name));
    if (std::holds_alternative<ConfirmAccount>(greeting.request)) return attend(greeting, reply);
    inquiries_.post([this, inquire] { resources_.alarm.guard(inquire); });
  };
  commands_.post([this, admit] { resources_.alarm.guard(admit); });
}

KeyHolder MemberHost::as_key_holder(const std::string& account) {
  return {account, store_.accounts().value_or(Accounts()).by_name[account].salt};
}

bool MemberHost::has_keys(const Greeting& greeting) {
  return greeting.account.empty() || key_holders_.contains(as_key_holder(greeting.account));
}

// Every revocation is in the logs of all members but one at most, so of any two, one knows of it.
std::optional<protocol::Failure> MemberHost::doubt_about(const Greeting& greeting) const {
  cluster::Membership others = file().membership;
  std::erase(others.members, self_);
  if (others.members.empty()) return std::nullopt;
  // Its joiners have no accounts yet.
  if (others.stage == cluster::Stage::alone && std::holds_alternative<Vouch>(greeting.request))
    return std::nullopt;
  net::Url url;
  url.account = greeting.account;
  url.secret = greeting.secret;
  url.server_key = net::public_key_of(resources_.folder.keys().tls);
  try {
    Contact(at_members(url, others), time_to_confirm).confirm_account();
    return std::nullopt;
  } catch (const Denied& denial) {
    return protocol::Failure{protocol::Cause::denied, denial.what()};
  } catch (const std::exception&) {
    return unconfirmed(self_.name);
  }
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
  std::ignore = ActiveAccounts(*std::move(accounts))
                    .verify(greeting.account, greeting.secret,
                            [&](Role role) { allowed = role == Role::administrator; });
  if (allowed) return std::nullopt;
  return protocol::Failure{Cause::denied,
                           "that needs the URL of one of this cluster's administrators"};
}

cluster::Member::Refusal MemberHost::vouch(Time now) {
  if (now < granted_elsewhere_until_) {
    return fmt::format(
        "this folder has never been served, so the machine that made it a member may start it for "
        "another {} s. Start it there, or repeat this then",
        std::chrono::ceil<std::chrono::seconds>(granted_elsewhere_until_ - now).count());
  }
  const cluster::Status seen = member_->status(now);
  const bool was_taken = vouch_deferred_;
  // The word waits until there are logs for the archive to judge.
  vouch_deferred_ = seen.role == cluster::Role::recovering && file().membership.doubt.empty();
  if (vouch_deferred_) return std::nullopt;
  consult_archive(seen, now);
  if (lookout_.is_awaited(now)) return std::string(still_reading_archive);
  auto refusal = member_->vouch(now);
  vouch_deferred_ = refusal && (*refusal == cluster::Member::another_recovers ||
                                (was_taken && refusal->ends_with(cluster::Member::hears_nobody)));
  return vouch_deferred_ ? std::nullopt : std::move(refusal);
}

cluster::Member::Refusal MemberHost::take_word(bool by_holder, Time now) {
  const bool anyone_serves = serving_primary(member_->status(now)).has_value();
  auto refusal = vouch(now);
  if (by_holder) {
    if (withholds_keys_.exchange(false) && anyone_serves) refusal.reset();
  } else if (!refusal && !anyone_serves && file().membership.stage != cluster::Stage::alone) {
    withholds_keys_ = true;
  }
  return refusal;
}

cluster::Member::Refusal MemberHost::carry_out(const Greeting::Request& request, bool by_holder,
                                               Time now) {
  if (std::holds_alternative<Vouch>(request)) return take_word(by_holder, now);
  if (const auto* switching = std::get_if<SwitchOver>(&request)) {
    return member_->switch_over(switching->successor, now);
  }
  if (const auto* adding = std::get_if<AddMember>(&request)) {
    if (!is_well_formed(adding->added)) return "that is no member's name and address";
    return member_->add_member(adding->added, adding->replaced, now);
  }
  if (const auto* checking = std::get_if<CheckStore>(&request)) {
    return member_->check_store(checking->request);
  }
  if (std::holds_alternative<Dissolve>(request)) {
    try {
      // This waits for the disk, but nothing else is left to do.
      MemberFile::retire(resources_.folder.directory());
    } catch (const Error& error) {
      return error.what();
    }
    dissolved_ = true;
    spdlog::info("the cluster is being dissolved");
  }
  return std::nullopt;
}

}  // namespace strake::server
