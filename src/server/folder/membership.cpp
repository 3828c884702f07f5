#include "folder/membership.hpp"

#include <fcntl.h>

#include <limits>

#include <fmt/core.h>
#include <boost/asio/ip/address.hpp>
#include <strake/errors.hpp>

#include "folder/errors.hpp"
#include "folder/member_json.hpp"
#include "net/crypto.hpp"

namespace strake {
namespace {

constexpr const char* membership_file = "cluster.json";

}  // namespace

net::Address port_of(const net::Address& first, Port port) {
  constexpr unsigned highest = std::numeric_limits<std::uint16_t>::max() + 1 - ports_of_a_member;
  if (first.port == 0 || first.port > highest) {
    throw Misuse(fmt::format("a member needs {} ports in a row, so its first must be from 1 to {}",
                             ports_of_a_member, highest));
  }
  return {first.host, static_cast<std::uint16_t>(first.port + static_cast<unsigned>(port))};
}

net::Address port_of(const cluster::Address& member, Port port) {
  return port_of(net::Address::parse(member.for_clients), port);
}

std::vector<net::Address> ports_of(const std::vector<cluster::Address>& members, Port port) {
  std::vector<net::Address> addresses;
  addresses.reserve(members.size());
  for (const cluster::Address& member : members) addresses.push_back(port_of(member, port));
  return addresses;
}

cluster::Address member_at(unsigned number, const net::Address& first) {
  return {fmt::format("server-{}", number), first.to_string(),
          port_of(first, Port::members).to_string()};
}

unsigned number_of(const cluster::Address& member) {
  return std::stoul(member.name.substr(member.name.rfind('-') + 1));
}

net::Address listening_for(const net::Address& address) {
  if (address.host == "localhost") return {"127.0.0.1", address.port};
  boost::system::error_code is_a_name;
  std::ignore = boost::asio::ip::make_address(address.host, is_a_name);
  return is_a_name ? net::Address{"0.0.0.0", address.port} : address;
}

std::optional<Membership> Membership::of(const std::filesystem::path& folder) {
  const std::filesystem::path file = folder / membership_file;
  if (!exists(file)) return std::nullopt;
  try {
    const auto fields = nlohmann::json::parse(PrivateFile(file, O_RDONLY).read());
    Membership membership{.cluster = fields.at("cluster"),
                          .members = fields.at("members"),
                          .runs_etcd = fields.at("runs_etcd")};
    if (fields.contains("self")) membership.self = fields.at("self").get<cluster::Address>();
    return membership;
  } catch (const nlohmann::json::exception&) {
    throw Corrupt(fmt::format("{} is damaged; empty the folder, and run `strake cluster replace`",
                              file.string()));
  }
}

Membership Membership::required_of(const std::filesystem::path& folder) {
  if (auto membership = of(folder)) return std::move(*membership);
  throw WrongFolder(fmt::format(
      "there is no cluster in {}; `strake cluster --help` says how to make one", folder.string()));
}

const cluster::Address& Membership::member() const {
  if (self) return *self;
  throw WrongFolder(
      "that folder holds a whole cluster; use `strake cluster start`, or name one of its servers' "
      "folders");
}

void require_single_server(const std::filesystem::path& folder) {
  if (!Membership::of(folder)) return;
  throw WrongFolder(fmt::format(
      "{} belongs to a cluster, whose members catch up from each other. To mend one, empty its "
      "folder and run `strake cluster replace`; to go on from it alone, run `strake cluster force`",
      folder.string()));
}

void Membership::save(const std::filesystem::path& folder) const {
  nlohmann::json fields{{"cluster", cluster}, {"members", members}, {"runs_etcd", runs_etcd}};
  if (self) fields["self"] = *self;
  replace_file(folder / membership_file, fields.dump(2) + '\n');
}

std::string Membership::secret(const Keys& keys) const {
  return net::derive_secret(keys.signing, "cluster " + cluster);
}

}  // namespace strake
