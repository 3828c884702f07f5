#include "folder/member_file.hpp"

#include <charconv>
#include <limits>

#include <fmt/core.h>
#include <boost/asio/ip/address.hpp>
#include <strake/text.hpp>

#include "files/slot_file.hpp"
#include "folder/errors.hpp"
#include "net/crypto.hpp"

namespace strake {
namespace {

constexpr const char* retired_file = "retired";  // Empty.
// Without it, a folder that lost its MemberFile would pass for a single server's.
constexpr const char* clustered_file = "clustered";
constexpr std::string_view member_prefix = "server-";

[[noreturn]] void refuse_member_file(const Directory& folder, std::string_view how) {
  throw Corrupt(fmt::format(
      "{} is {}; if other members have the database, empty the folder and run `strake cluster "
      "replace`. If they are gone for good, run `strake cluster force --anyway` on it",
      (folder.path() / MemberFile::name).string(), how));
}

void keep_directions(const Directory& folder, const MemberFile& file) {
  const MemberFile directions{.cluster_id = file.cluster_id,
                              .membership = {.members = file.membership.members}};
  const auto kept = MemberFile::directions_in(folder);
  if (kept && kept->cluster_id == file.cluster_id && kept->membership == directions.membership)
    return;
  replace_file(folder, clustered_file, text_of(encode(directions).bytes()));
}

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

cluster::Address member_at(unsigned number, const net::Address& first) {
  return {fmt::format("{}{}", member_prefix, number), first.to_string(),
          port_of(first, Port::members).to_string()};
}

bool is_well_formed(const cluster::Address& member) {
  try {
    return member == member_at(number_of(member.name), net::Address::parse(member.for_clients));
  } catch (const Misuse&) {
    return false;
  }
}

unsigned number_of(std::string_view name) {
  unsigned number = 0;
  if (name.starts_with(member_prefix)) {
    std::from_chars(name.begin() + member_prefix.size(), name.end(), number);
  }
  return number;
}

unsigned highest_number(const std::vector<cluster::Address>& members) {
  unsigned highest = 0;
  for (const cluster::Address& member : members)
    highest = std::max(highest, number_of(member.name));
  return highest;
}

net::Address listening_for(const net::Address& address) {
  const net::Address own = etcd_listening_for(address);
  const Descriptor ipv6(socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return own.host == "0.0.0.0" && ipv6 ? net::Address{"::", own.port} : own;
}

net::Address etcd_listening_for(const net::Address& address) {
  if (address.host == "localhost") return {"127.0.0.1", address.port};
  boost::system::error_code is_a_name;
  std::ignore = boost::asio::ip::make_address(address.host, is_a_name);
  return is_a_name ? net::Address{"0.0.0.0", address.port} : address;
}

bool MemberFile::is_in(const Directory& folder) {
  return folder.contains(name) || folder.contains(clustered_file);
}

MemberFile MemberFile::read(const Directory& folder) {
  try {
    if (auto file = SlotFile::read<MemberFile>(folder, name)) return *std::move(file);
  } catch (const Corrupt&) {
    refuse_member_file(folder, "damaged");
  }
  if (folder.contains(clustered_file)) refuse_member_file(folder, "missing");
  throw WrongFolder(
      fmt::format("{} is no member of a cluster; `strake cluster --help` says how to make one",
                  folder.path().string()));
}

// Twice, so that damage to one block cannot bring an earlier value back.
void MemberFile::write(const Directory& folder) const {
  const bool is_new = !is_in(folder);
  if (is_new) folder.remove(retired_file);  // A crash in remove() may have left it.
  const Buffer value = encode(*this);
  SlotFile file(folder, name, value);
  for (int block = 0; block < 2; ++block) {
    file.write(value);
    file.force();
  }
  try {
    keep_directions(folder, *this);
  } catch (const DiskError&) {
    if (is_new) throw;
  }
}

std::optional<MemberFile> MemberFile::directions_in(const Directory& folder) try {
  std::string text = read_needed_file(folder, clustered_file);
  text += text_of(encode(std::vector<OldLogin>()).bytes());  // Formats before 6 end sooner.
  return Decoder(bytes_of(text)).get<MemberFile>();
} catch (const std::exception&) {
  return std::nullopt;
}

void MemberFile::remove(const Directory& folder) {
  for (const char* file : {clustered_file, name, retired_file}) {
    if (folder.remove(file)) folder.force();
  }
}

void MemberFile::retire(const Directory& folder) { replace_file(folder, retired_file, ""); }

void MemberFile::reinstate(const Directory& folder) {
  if (folder.remove(retired_file)) folder.force();
}

void MemberFile::require_no_loss(const Directory& folder) {
  if (!is_in(folder)) return;
  const std::string doubt = read(folder).membership.doubt;
  if (!cluster::is_lasting(doubt) || doubt == cluster::copied_folder_doubt) return;
  throw Corrupt(fmt::format("{} may lack commits until it has caught up with its cluster: {}",
                            folder.path().string(), doubt));
}

void MemberFile::require_active(const Directory& folder) {
  if (!folder.contains(retired_file)) return;
  throw WrongFolder(
      fmt::format("the cluster of {} was dissolved, for one member to go on alone. If another "
                  "serves, this folder can be emptied. If the command failed, remove the file "
                  "`retired` from every member's folder",
                  folder.path().string()));
}

std::string MemberFile::secret(const Keys& keys) const {
  return net::derive_secret(keys.signing, "cluster " + cluster_id);
}

net::Url at_members(net::Url url, const cluster::Membership& membership) {
  std::vector<net::Address> all;
  all.reserve(membership.members.size());
  for (const cluster::Address& member : membership.members) {
    all.push_back(port_of(member, Port::clients));
  }
  url.address = all.at(0);
  url.other_addresses.assign(all.begin() + 1, all.end());
  return url;
}

}  // namespace strake
