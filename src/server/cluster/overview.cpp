#include "cluster/overview.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "cluster/foundings.hpp"
#include "cluster/witnesses.hpp"

namespace strake::cluster {
namespace {

using Heard = std::vector<const Report*>;

constexpr std::string_view vouch_advice =
    "`strake cluster vouch DIR`, if no running member's disk was put back to an earlier state";

// A deposed primary may have more commits than its successor, and lack those that were confirmed.
std::string force_advice(const Heard& heard) {
  const auto best = std::ranges::max_element(heard, {}, &Report::rank);
  const bool known = best != heard.end() && has_open_store((*best)->role) &&
                     std::ranges::count(heard, Role::recovering, &Report::role) == 0;
  return fmt::format("`strake cluster force` on {}, which begins a new history",
                     known ? (*best)->membership.name + " (its log is the best of those that run)"
                           : "the member with the best log");
}

// For when only a founding can help.
std::string founding_obstacle(const Status& status, const Heard& heard) {
  Names absent;
  Names recovering;
  Names doubts;
  for (const MemberStatus& member : status.members) {
    const Name& name = member.address.name;
    if (member.role == Role::unknown) absent.push_back(name);
    if (member.role == Role::recovering) recovering.push_back(name);
    if (!member.doubt.empty()) doubts.push_back(fmt::format("{} ({})", name, member.doubt));
  }
  const bool vouched = std::ranges::any_of(heard, &Report::vouched);
  if (recovering.empty() && await_archive(heard) && may_found(heard, vouched)) {
    return "a member to read the archive, which may show that these disks are old. To go on "
           "without it, run `strake archive skip DIR` on a member";
  }
  if (may_found(heard, false)) {
    Heard ready = heard;
    std::erase_if(ready, [](const Report* it) { return it->role == Role::recovering; });
    if (recovering.size() != 1 || !may_found(ready, true)) return "the members to found etcd anew";
    return fmt::format("{} to recover, or {}", recovering.front(), vouch_advice);
  }

  std::string text =
      absent.empty() ? "" : fmt::format("{} to return, or ", fmt::join(absent, " and "));
  if (may_found_once_vouched_for(heard)) return text.append(vouch_advice);
  if (are_behind_archive(heard)) {
    if (!recovering.empty()) return text + recovering.front() + " to recover";
    return text + "`strake restore`, since the archive has changes that no running member has";
  }
  if (const Evidence* unmet = unmet_witness(heard)) {
    if (!recovering.empty()) return text + recovering.front() + " to recover";
    return fmt::format("{}{}; {}", text, way_past(*unmet), describe(*unmet));
  }
  text += force_advice(heard);
  return doubts.empty() ? text : fmt::format("{}. In doubt: {}", text, fmt::join(doubts, ", "));
}

std::string obstacle(const Status& status, const Heard& heard) {
  for (const Report* report : heard) {
    if (!report->halted.empty()) {
      return fmt::format("a restore, or {}. Commits have been lost: {}", force_advice({}),
                         report->halted);
    }
  }
  if (std::ranges::any_of(heard, &Report::serving)) return "";
  const auto is_founding = [&](const Report* it) {
    return it->proposal && it->proposal->invited.size() <= heard.size();
  };
  if (std::ranges::any_of(heard, is_founding)) return "the members to found etcd anew";
  const bool works = std::ranges::any_of(heard, &Report::register_works);
  const bool has_quorum = works || std::ranges::count_if(status.members, &MemberStatus::votes) >= 2;
  if (!has_quorum || !could_lead(heard)) return founding_obstacle(status, heard);
  if (!works) return "the register to answer";

  Names missing;
  for (const MemberStatus& member : status.members) {
    if (member.trouble != Trouble::none && status.primary) {
      missing.push_back(fmt::format("{} ({})", member.address.name, describe(member.trouble)));
    }
  }
  return missing.size() + 1 < status.members.size() || missing.empty()
             ? "a takeover"
             : fmt::format("{}", fmt::join(missing, " or "));
}

bool is_sound(const Report* report) {
  return report->membership.stage == Stage::formed && report->membership.doubt.empty() &&
         report->trusted && report->in_sync && report->register_works && report->halted.empty() &&
         !report->checks_copy && !report->lacks_archive;
}

// The primary may know better than the member's own report.
bool stays_in_sync(const MemberStatus& member) {
  return member.in_sync &&
         (member.trouble == Trouble::none || member.trouble == Trouble::unreachable);
}

MemberStatus status_of(const Parts& parts, const Address& address, const Report& report, bool heard,
                       const Leadership* leadership, Time now) {
  const Name& name = address.name;
  MemberStatus member{
      .address = address,
      .role = heard ? report.role : Role::unknown,
      .in_sync = parts.has_read_register() ? parts.in_sync(name) : heard && report.in_sync,
      .trouble = heard ? report.trouble : Trouble::silent,
      .copied_bytes = report.copied_bytes,
      .commit = report.commit,
      .rank = report.rank,
      .checks_copy = heard && report.checks_copy,
      .votes = heard && report.seated && report.founding.number >= parts.founding.number,
      .lacks_archive = heard && report.lacks_archive,
      .doubt = report.membership.doubt,
      .release = heard ? report.release : ""};
  if (leadership != nullptr && name != parts.name())
    member.trouble = leadership->trouble(name, now);
  if (parts.peers.is_foreign(name, now)) member.trouble = Trouble::other_history;
  if (member.trouble == Trouble::none && !member.in_sync) member.trouble = Trouble::behind;
  return member;
}

}  // namespace

Status overview(const Parts& parts, const Report& self, const Leadership* leadership, Time now) {
  // Clients can be sent on before the register has been read.
  const Names serving = parts.others(now, &Report::serving);
  auto leader = leadership != nullptr ? parts.name() : parts.peers.leader(parts.term, now);
  if (!parts.has_read_register() && !serving.empty()) leader = serving.front();
  const auto report_of = [&](const Name& name) -> const Report& {
    return name == parts.name() ? self : parts.peers[name].report;
  };
  const std::uint64_t end = (leader ? report_of(*leader) : self).rank.length;

  Status status{.role = self.role,
                .term = parts.term,
                .register_answers = self.register_works,
                .voter = parts.voter};
  Heard all_heard;
  for (const Address& address : parts.membership.members) {
    const Name& name = address.name;
    const Report& report = report_of(name);
    const bool heard = name == parts.name() || parts.peers.hears(name, now);
    if (heard) all_heard.push_back(&report);
    if (name == leader) status.primary = address;
    status.members.push_back(status_of(parts, address, report, heard, leadership, now));
    status.members.back().lag_bytes = end - std::min(end, report.rank.length);
  }
  if (leader) status.heir = report_of(*leader).heir;
  status.waiting_for = obstacle(status, all_heard);
  status.can_lose_one = status.waiting_for.empty() && all_heard.size() == full_cluster &&
                        std::ranges::all_of(all_heard, is_sound) &&
                        std::ranges::all_of(status.members, stays_in_sync);
  return status;
}

}  // namespace strake::cluster
