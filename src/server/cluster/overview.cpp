#include "cluster/overview.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace strake::cluster {
namespace {

std::string obstacle(const Parts& parts, const Status& status, const Reign* reign, Time now) {
  if (parts.registered.revision == 0) {
    return status.register_answers ? "the cluster to be founded" : "the register to answer";
  }
  Names missing;
  for (const MemberStatus& member : status.members) {
    if (member.in_sync && member.trouble != Trouble::none) {
      missing.push_back(fmt::format("{} ({})", member.address.name, describe(member.trouble)));
    }
  }
  if (status.primary && (reign == nullptr || now < reign->lease_end())) return "";
  if (!status.register_answers) return "the register to answer";
  return missing.empty() ? "a takeover" : fmt::format("{}", fmt::join(missing, " or "));
}

}  // namespace

Status overview(const Parts& parts, const Report& self, const Reign* reign, bool register_answers,
                Time now) {
  const auto leader = reign != nullptr ? parts.name() : parts.peers.leader(parts.term, now);
  const auto report_of = [&](const Name& name) -> const Report& {
    return name == parts.name() ? self : parts.peers[name].report;
  };
  const std::uint64_t end = (leader ? report_of(*leader) : self).rank.length;

  Status status{.role = self.role, .term = parts.term, .register_answers = register_answers};
  for (const Address& address : parts.configuration().members) {
    const Name& name = address.name;
    const Report& report = report_of(name);
    const bool heard = name == parts.name() || parts.peers.hears(name, now);
    MemberStatus member{.address = address,
                        .role = heard ? report.role : Role::unknown,
                        .in_sync = parts.in_sync(name),
                        .trouble = heard ? report.trouble : Trouble::silent,
                        .lag_bytes = end - std::min(end, report.rank.length),
                        .copied_bytes = report.copied_bytes};
    if (reign != nullptr && name != parts.name()) member.trouble = reign->trouble(name, now);
    if (member.trouble == Trouble::none && !member.in_sync) member.trouble = Trouble::behind;
    if (name == leader) status.primary = address;
    status.members.push_back(std::move(member));
  }
  if (leader) status.heir = report_of(*leader).heir;
  status.waiting_for = obstacle(parts, status, reign, now);
  return status;
}

}  // namespace strake::cluster
