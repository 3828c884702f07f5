#include "runtime/cluster/overview.hpp"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "folder/membership.hpp"

namespace strake::server {

std::optional<cluster::Address> serving_primary(const cluster::Status& status) {
  for (const cluster::MemberStatus& member : status.members) {
    const bool leads = member.address == status.primary && member.role == cluster::Role::primary;
    if (leads && status.waiting_for.empty()) return member.address;
  }
  return std::nullopt;
}

std::vector<std::string> problems_in(const cluster::Status& status) {
  std::vector<std::string> problems;
  if (!serving_primary(status)) {
    problems.push_back("nobody serves: the cluster is waiting for " +
                       (status.waiting_for.empty() ? "a takeover" : status.waiting_for));
  }
  if (!status.register_answers) {
    problems.emplace_back("etcd does not answer, so the cluster cannot outlast another failure");
  }
  for (const cluster::MemberStatus& member : status.members) {
    if (member.trouble == cluster::Trouble::none) continue;
    problems.push_back(fmt::format("{} is {}: {}", member.address.name,
                                   member.in_sync ? "in trouble" : "out of sync",
                                   describe(member.trouble)));
  }
  if (!status.members.empty() && status.members.size() < full_cluster) {
    problems.push_back(fmt::format("the cluster has {} of {} members; run `strake cluster join`",
                                   status.members.size(), full_cluster));
  }
  return problems;
}

nlohmann::ordered_json to_json(const cluster::Status& status) {
  using Json = nlohmann::ordered_json;
  Json in_sync = Json::array();
  Json members = Json::array();
  for (const cluster::MemberStatus& member : status.members) {
    if (member.in_sync) in_sync.push_back(member.address.name);
    const bool well = member.trouble == cluster::Trouble::none;
    members.push_back({{"name", member.address.name},
                       {"address", member.address.for_clients},
                       {"role", describe(member.role)},
                       {"in_sync", member.in_sync},
                       {"lag_bytes", member.lag_bytes},
                       {"copied_bytes", member.copied_bytes},
                       {"trouble", well ? Json() : Json(describe(member.trouble))}});
  }
  const auto primary = serving_primary(status);
  return {{"primary", primary ? Json(primary->name) : Json()},
          {"in_sync", std::move(in_sync)},
          {"term", status.term},
          {"etcd_answers", status.register_answers},
          {"problems", problems_in(status)},
          {"members", std::move(members)}};
}

}  // namespace strake::server
