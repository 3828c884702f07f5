// A member's end of `strake cluster`.
#include <spdlog/spdlog.h>
#include <boost/asio/post.hpp>

#include "runtime/cluster/member_host.hpp"
#include "runtime/cluster/overview.hpp"
#include "runtime/cluster/rights.hpp"

namespace strake::server {

void MemberHost::attend(const Greeting& greeting, const MemberPort::Reply& reply) {
  Overview overview{.name = self_.name, .own_problems = store_.problems()};
  lookout_.add_problems_to(overview.own_problems);
  core::HostReport report;
  resources_.anchor.add_to(report);
  overview.notes = std::move(report.notes);
  if (std::holds_alternative<AskBootstrap>(greeting.request)) {
    overview.bootstrap = Bootstrap::from(resources_.folder, file());
  }
  post([this, overview, greeting, reply](Time now) mutable {
    if (const auto why = carry_out(greeting.request, now)) {
      return reply(protocol::Failure{protocol::Cause::unavailable, self_.name + ": " + *why});
    }
    overview.status = status_at(now);
    if (comes_too_late(greeting, overview.status)) {
      spdlog::warn("an invitation has asked for the keys, though no member is missing");
      return reply(
          protocol::Failure{protocol::Cause::unavailable, self_.name + ": no member is missing"});
    }
    if (overview.bootstrap)
      spdlog::info("the keys are given to {}",
                   greeting.invited ? "the bearer of an invitation" : "a command");
    reply(overview);
    if (dissolved_) net::asio::post(context_, leave_);  // Behind the reply.
  });
}

void MemberHost::on_command(const Greeting& greeting, const MemberPort::Reply& reply) {
  const auto admit = [this, greeting, reply] {
    const bool by_account = !greeting.account.empty();
    // Only its store can tell who the administrators are.
    if (by_account) store_.await_first_opening();
    const bool served = holds();
    const Rights rights{self_.name, secret_, by_account ? store_.accounts() : std::nullopt,
                        wall_seconds()};
    if (const auto refusal = rights.refusal_of(greeting)) return reply(*refusal);
    // Only a member that serves is sure to know of every revocation.
    if (by_account && !served && !std::holds_alternative<AskOverview>(greeting.request)) {
      return reply(protocol::Failure{protocol::Cause::unavailable, self_.name + " does not serve"});
    }
    attend(greeting, reply);
  };
  commands_.post([this, admit] { resources_.alarm.guard(admit); });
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
                                (was_taken && (*refusal == cluster::Member::awaits_clients ||
                                               refusal->ends_with(cluster::Member::hears_nobody))));
  return vouch_deferred_ ? std::nullopt : std::move(refusal);
}

cluster::Member::Refusal MemberHost::carry_out(const Greeting::Request& request, Time now) {
  if (std::holds_alternative<Vouch>(request)) return vouch(now);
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
