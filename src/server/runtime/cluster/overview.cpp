#include "runtime/cluster/overview.hpp"

#include <set>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace strake::server {
namespace {

// Of those on which that member listens.
std::vector<Port> ports_missing_from(const std::vector<Reach::Target>& reached,
                                     const cluster::MemberStatus& member) {
  std::vector ports{Port::clients, Port::members, Port::etcd_clients, Port::etcd_peers};
  std::erase_if(ports, [&](Port port) {
    const bool listens = port <= Port::members || member.votes;
    return !listens || std::ranges::count(reached, Reach::Target{member.address.name, port}) > 0;
  });
  return ports;
}

std::string differing_releases(const cluster::Status& status) {
  return fmt::format(
      "the members' releases differ: that of {} cannot work with the rest. Upgrade every member "
      "to one release, and the cluster goes on by itself{}",
      fmt::join(status.of_other_versions, " and "),
      serving_primary(status) ? "" : ". Those of another release may be serving meanwhile");
}

}  // namespace

std::optional<cluster::Address> serving_primary(const cluster::Status& status) {
  for (const cluster::MemberStatus& member : status.members) {
    const bool leads = member.address == status.primary && member.role == cluster::Role::primary;
    if (leads && status.waiting_for.empty()) return member.address;
  }
  return std::nullopt;
}

bool has_lost_etcd(const cluster::Status& status) {
  const auto runs_without_vote = [](const cluster::MemberStatus& member) {
    return member.role != cluster::Role::unknown && !member.votes;
  };
  const auto absent =
      std::ranges::count(status.members, cluster::Role::unknown, &cluster::MemberStatus::role);
  const bool mends_itself =
      status.members.size() - absent == cluster::full_cluster &&
      std::ranges::count_if(status.members, &cluster::MemberStatus::in_sync) != 1;
  const bool lacks_votes = std::ranges::any_of(status.members, runs_without_vote) ||
                           std::ranges::count_if(status.members, &cluster::MemberStatus::votes) < 2;
  return serving_primary(status) && !status.register_answers && !mends_itself && lacks_votes;
}

std::string obstacle_in(const cluster::Status& status) {
  if (!status.of_other_versions.empty()) return differing_releases(status);
  const bool hears_nobody =
      std::ranges::count(status.members, cluster::Role::unknown, &cluster::MemberStatus::role) >= 2;
  return "nobody serves: the cluster is waiting for " +
         (status.waiting_for.empty() ? "a takeover" : status.waiting_for) +
         (hears_nobody ? ". But this member hears neither of the others, and they may be serving. "
                         "Never force it unless you know that they have stopped"
                       : "");
}

void add_broken_links(
    cluster::Status& status,
    const std::function<std::vector<Reach::Target>(const cluster::Name&)>& working) {
  std::set<cluster::Name> hidden_from_clients;
  for (const cluster::MemberStatus& from : status.members) {
    if (from.trouble == cluster::Trouble::unreachable)
      hidden_from_clients.insert(from.address.name);
    if (from.role == cluster::Role::unknown) continue;
    const std::vector<Reach::Target> reached = working(from.address.name);
    for (const cluster::MemberStatus& to : status.members) {
      if (&to == &from || to.role == cluster::Role::unknown) continue;
      std::vector<std::string> broken;
      for (const Port port : ports_missing_from(reached, to)) {
        broken.push_back(port_of(to.address, port).to_string());
        if (port == Port::clients) hidden_from_clients.insert(to.address.name);
        status.can_lose_one &= port == Port::clients;
      }
      if (broken.empty()) continue;
      status.other_problems.push_back(
          fmt::format("{} cannot reach {} at {}; check the network, its firewalls and its names",
                      from.address.name, to.address.name, fmt::join(broken, ", ")));
    }
  }
  status.can_lose_one &= hidden_from_clients.size() <= 1;
}

void add_other_versions(cluster::Status& status, cluster::Names members) {
  if (members.empty()) return;
  status.of_other_versions = std::move(members);
  status.can_lose_one = false;
  // Any other advice would take those members for lost.
  if (!status.waiting_for.empty()) status.waiting_for = "all members to have one release";
}

std::vector<std::string> problems_in(const cluster::Status& status) {
  if (!status.of_other_versions.empty()) {
    std::vector<std::string> problems{differing_releases(status)};
    std::ranges::copy(status.other_problems, std::back_inserter(problems));
    return problems;
  }
  std::vector<std::string> problems;
  if (!serving_primary(status)) problems.push_back(obstacle_in(status));
  if (!status.register_answers) {
    problems.emplace_back("etcd does not answer, so the cluster cannot outlast another failure");
    if (has_lost_etcd(status)) problems.back() += "; if that lasts, run `strake cluster vouch DIR`";
  }
  for (const cluster::MemberStatus& member : status.members) {
    if (!member.doubt.empty()) {
      problems.push_back(fmt::format("{} may lack commits until it catches up: {}",
                                     member.address.name, member.doubt));
    }
    if (member.lacks_archive) {
      problems.push_back(
          fmt::format("{} cannot find the archive, or has a copy of it, so the archive gets "
                      "nothing while it is the primary; check its "
                      "mount and its `archive` setting",
                      member.address.name));
    }
    if (member.trouble == cluster::Trouble::none) continue;
    problems.push_back(fmt::format("{} is {}: {}", member.address.name,
                                   member.in_sync ? "in trouble" : "out of sync",
                                   describe(member.trouble)));
  }
  std::ranges::copy(status.other_problems, std::back_inserter(problems));
  if (!status.members.empty() && status.members.size() < cluster::full_cluster) {
    problems.push_back(fmt::format("the cluster has {} of {} members; run `strake cluster join`",
                                   status.members.size(), cluster::full_cluster));
  }
  if (problems.empty() && !status.can_lose_one) {
    problems.emplace_back("the cluster cannot outlast the loss of a machine yet");
  }
  return problems;
}

std::vector<cluster::Name> unanswered_in(const std::vector<Overview>& overviews) {
  std::vector<cluster::Name> names;
  for (const cluster::MemberStatus& member : overviews.at(0).status.members) {
    const bool answered = std::ranges::count(overviews, member.address.name, &Overview::name) > 0;
    if (!answered && member.role != cluster::Role::unknown) names.push_back(member.address.name);
  }
  return names;
}

std::vector<std::string> problems_in(const std::vector<Overview>& overviews) {
  std::vector<std::string> problems = problems_in(overviews.at(0).status);
  for (const cluster::Name& name : unanswered_in(overviews)) {
    problems.push_back(name +
                       " runs, but did not answer this command, so its own problems are not "
                       "listed; see its `/health`");
  }
  for (const Overview& overview : overviews) {
    for (const std::string& problem : overview.own_problems)
      problems.push_back(overview.name + ": " + problem);
    for (const std::string& problem : overview.status.other_problems) {
      if (problem.starts_with(clone_problem) && std::ranges::count(problems, problem) == 0)
        problems.push_back(problem);
    }
    if (const std::string& problem = overview.status.voter.problem; !problem.empty()) {
      problems.push_back(overview.name + "'s etcd: " + problem);
    }
  }
  return problems;
}

nlohmann::ordered_json to_json(const cluster::Status& status) {
  using Json = nlohmann::ordered_json;
  Json in_sync = Json::array();
  Json voters = Json::array();
  Json members = Json::array();
  for (const cluster::MemberStatus& member : status.members) {
    if (member.in_sync) in_sync.push_back(member.address.name);
    if (member.votes) voters.push_back(member.address.name);
    const bool well = member.trouble == cluster::Trouble::none;
    members.push_back({{"name", member.address.name},
                       {"address", member.address.for_clients},
                       {"role", describe(member.role)},
                       {"in_sync", member.in_sync},
                       {"commit", member.commit},
                       {"lag_bytes", member.lag_bytes},
                       {"copied_bytes", member.copied_bytes},
                       {"release", member.release.empty() ? Json() : Json(member.release)},
                       {"trouble", well ? Json() : Json(describe(member.trouble))}});
  }
  const auto primary = serving_primary(status);
  return {{"primary", primary ? Json(primary->name) : Json()},
          {"in_sync", std::move(in_sync)},
          {"term", status.term.number},
          {"founding", status.term.founding},
          {"etcd_answers", status.register_answers},
          {"etcd_voters", std::move(voters)},
          {"can_lose_one", status.can_lose_one},
          {"problems", problems_in(status)},
          {"members", std::move(members)}};
}

}  // namespace strake::server
