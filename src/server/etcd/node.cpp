#include "etcd/node.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "etcd/certificates.hpp"
#include "etcd/register.hpp"

namespace strake::etcd {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto patience = 1s;
constexpr auto time_to_start = 30s;

std::string url_of(const net::Address& address) { return "https://" + address.to_string(); }

std::string peer_url(const cluster::Address& member) {
  return url_of(port_of(member, Port::etcd_peers));
}

std::string peer_url_in(const Json& listed) { return listed.at("peerURLs").at(0); }

Json listed_members(Gateway& gateway) {
  return gateway.call({"/v3/cluster/member/list"}, patience).at("members");
}

}  // namespace

Node::Node(fs::path folder, cluster::Address member, std::string cluster_secret)
    : folder_(std::move(folder)), member_(std::move(member)), secret_(std::move(cluster_secret)) {}

Node Node::inside(const Folder& folder, const Membership& membership) {
  return {folder.path() / "etcd", membership.member(), membership.secret(folder.keys())};
}

bool Node::has_data() const { return fs::exists(data() / "member" / "wal"); }

Gateway Node::gateway() const { return {secret_, {own_address()}}; }

net::Address Node::own_address() const {
  return listening_for(port_of(member_, Port::etcd_clients));
}

void Node::found(const cluster::Configuration& first) const {
  fs::remove_all(data());
  Child etcd(resume());
  Gateway own = gateway();
  for (const Time deadline = LeaseClock::now() + time_to_start;;) {
    try {
      change_register(own, patience, [&](cluster::Configuration& held) { held = first; });
      return;
    } catch (const Unavailable&) {
      if (!etcd.running()) {
        throw Error(fmt::format("etcd, from the package etcd-server, did not start: {}",
                                last_words(log())));
      }
      if (LeaseClock::now() > deadline) throw;
    }
  }
}

// A member that has data ignores the list of peers.
Program Node::resume() const { return program(member_.name + '=' + peer_url(member_), "new"); }

Program Node::enrol(Gateway& others) const {
  const std::vector<cluster::Address> members = read_register(others, patience).members;
  if (std::ranges::find(members, member_) == members.end()) {
    throw NotFound(fmt::format("{} has been removed from the cluster", member_.name), {});
  }
  for (const Json& listed : listed_members(others)) {
    const auto owner = std::ranges::find(members, peer_url_in(listed), peer_url);
    if (owner == members.end() || *owner == member_) {
      others.call({"/v3/cluster/member/remove", {{"ID", listed.at("ID")}}}, patience);
    }
  }
  fs::remove_all(data());

  const Json learner{{"peerURLs", Json::array({peer_url(member_)})}, {"isLearner", true}};
  const Json added = others.call({"/v3/cluster/member/add", learner}, patience);
  std::vector<std::string> peers;
  for (const Json& listed : added.at("members")) {
    const std::string url = peer_url_in(listed);
    const std::string name = url == peer_url(member_) ? member_.name : std::string(listed.at("ID"));
    peers.push_back(fmt::format("{}={}", name, url));
  }
  return program(fmt::format("{}", fmt::join(peers, ",")), "existing");
}

void Node::promote(Gateway& all) const {
  Gateway own = gateway();
  own.call({"/v3/maintenance/status"}, patience);
  for (const Json& listed : listed_members(all)) {
    if (peer_url_in(listed) == peer_url(member_) && listed.value("isLearner", false)) {
      all.call({"/v3/cluster/member/promote", {{"ID", listed.at("ID")}}}, patience);
    }
  }
  // etcd writes down that an entry is committed only along with the next. Without this one, members
  // that crashed would take it for a learner again, and wait for ever for the old majority.
  own.call({"/v3/kv/put", {{"key", to_base64("strake/voted")}}}, patience);
}

Program Node::program(const std::string& peers, const char* state) const {
  const net::Address for_clients = port_of(member_, Port::etcd_clients);
  const Certificates certificates = certify(secret_, for_clients.host);
  make_folder(folder_);
  const auto written = [&](const char* name, const std::string& text) {
    replace_file(folder_ / name, text);
    return (folder_ / name).string();
  };
  const std::string authority = written("authority.pem", certificates.authority);
  const std::string own = written("certificate.pem", certificates.own);
  const std::string key = written("key.pem", certificates.key);

  std::vector<std::string> command = {
      "etcd",
      "--name=" + member_.name,
      "--data-dir=" + data().string(),
      "--listen-client-urls=" + url_of(listening_for(for_clients)),
      "--advertise-client-urls=" + url_of(for_clients),
      "--listen-peer-urls=" + url_of(listening_for(port_of(member_, Port::etcd_peers))),
      "--initial-advertise-peer-urls=" + peer_url(member_),
      "--initial-cluster=" + peers,
      fmt::format("--initial-cluster-state={}", state),
      "--heartbeat-interval=25",
      "--election-timeout=250",
      "--pre-vote",  // A member that returns does not unseat the leader.
      // It would make each new member wait 5 s, against a danger that learners do not pose.
      "--strict-reconfig-check=false",
      // The authority's signature is proof enough, from whichever address a peer calls.
      "--experimental-peer-skip-client-san-verification",
      "--auto-compaction-retention=1h",
      "--logger=zap",
      "--log-level=error",
  };
  for (const char* side : {"", "peer-"}) {
    command.insert(command.end(), {fmt::format("--{}client-cert-auth", side),
                                   fmt::format("--{}trusted-ca-file={}", side, authority),
                                   fmt::format("--{}cert-file={}", side, own),
                                   fmt::format("--{}key-file={}", side, key)});
  }
  return {std::move(command), log()};
}

}  // namespace strake::etcd
