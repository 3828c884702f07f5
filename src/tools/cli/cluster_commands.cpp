#include "cli/cluster_commands.hpp"

#include <thread>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "cli/status_text.hpp"
#include "cli/streams.hpp"
#include "etcd/node.hpp"
#include "etcd/register.hpp"
#include "folder/errors.hpp"
#include "net/crypto.hpp"
#include "runtime/cluster/overview.hpp"
#include "runtime/door.hpp"
#include "store/new_history.hpp"
#include "store/posix_disk.hpp"

namespace strake::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto etcd_patience = 5s;
constexpr auto switchover_patience = 30s;

Membership new_cluster_of(const cluster::Address& self) {
  return {.cluster = net::random_hex(net::secret_bytes), .self = self, .members = {self}};
}

void found(const Folder& folder, const Membership& membership,
           const cluster::Configuration& first) {
  etcd::Node::inside(folder, membership).found(first);
  membership.save(folder.path());
}

// A name is never given twice, so a machine that returns after it was replaced cannot take part.
unsigned next_number(const std::vector<cluster::Address>& members) {
  unsigned highest = 0;
  for (const cluster::Address& member : members) highest = std::max(highest, number_of(member));
  return highest + 1;
}

cluster::Address admit(std::vector<cluster::Address>& members, const net::Address& address,
                       const std::string& replaced) {
  cluster::Address added = member_at(next_number(members), address);
  const auto is_replaced = [&](const cluster::Address& member) { return member.name == replaced; };
  if (!replaced.empty() && std::erase_if(members, is_replaced) == 0) {
    throw NotFound(
        fmt::format("no member is named {}; `strake cluster status` shows them", replaced), {});
  }
  for (const cluster::Address& member : members) {
    if (member.for_clients != added.for_clients) continue;
    throw AlreadyExists(
        fmt::format("{0} has that address; to take its place, run `strake cluster "
                    "replace {0}`",
                    member.name));
  }
  if (members.size() >= full_cluster) {
    throw Misuse("the cluster has all its members; to change one, run `strake cluster replace`");
  }
  members.push_back(added);
  return added;
}

void require_nobody_serves(const Folder& folder) {
  std::optional<cluster::Address> primary;
  try {
    primary = server::serving_primary(Contact(folder).status());
  } catch (const Unavailable&) {
    return;
  }
  if (primary) throw Misuse(primary->name + " is serving, so the cluster needs no forcing");
}

// Not if etcd has lost most of its own members.
bool is_registered(etcd::Gateway& gateway, const cluster::Address& member) {
  try {
    return std::ranges::count(etcd::read_register(gateway, etcd_patience).members, member) > 0;
  } catch (const Unavailable&) {
    return false;
  }
}

}  // namespace

void cluster_status(const Contact& contact, bool as_json) {
  const std::vector<server::Answer> answers = contact.ask_all(server::AskStatus{});
  auto status = server::to_json(answers.front().status);
  for (const server::Answer& answer : answers) {
    for (const std::string& problem : answer.own_problems) status["problems"].push_back(problem);
  }
  write_output(as_json ? status.dump() + '\n' : cluster_text(status));
}

void switch_over(const Contact& contact, const std::string& successor) {
  const cluster::Status before = contact.status();
  const auto leaving = server::serving_primary(before);
  if (!leaving) throw Unavailable(server::problems_in(before).front());
  contact.tell(*leaving, server::SwitchOver{successor});

  for (const Time deadline = LeaseClock::now() + switchover_patience; LeaseClock::now() < deadline;
       std::this_thread::sleep_for(20ms)) {
    const cluster::Status after = contact.status();
    const auto primary = server::serving_primary(after);
    if (!primary || after.term == before.term) continue;
    if (successor.empty() ? primary == leaving : primary->name != successor) {
      throw Unavailable(fmt::format("{} has taken over instead; try again", primary->name));
    }
    return write_output(fmt::format("{} is the primary\n", primary->name));
  }
  throw Unavailable("nobody has taken over yet; see `strake cluster status`");
}

void init_cluster(const fs::path& folder, const net::Address& address) {
  const cluster::Address self = member_at(1, address);
  if (Membership::of(folder)) {
    throw WrongFolder(fmt::format("{} belongs to a cluster already", folder.string()));
  }
  if (Folder::exists(folder)) Folder(folder).require_unused();
  require_free_ports(self, "--address");
  if (!Folder::exists(folder)) Folder::create(folder);
  const Folder database(folder);
  database.require_current();
  PosixDisk disk(folder);
  found(database, new_cluster_of(self), first_configuration(disk, self));
  fmt::print(stderr,
             "This is {}. Start it with `strake serve {}`, and then run `strake cluster join` on "
             "two more machines.\n",
             self.name, printable(folder.string()));
}

void join_cluster(const Contact& contact, const fs::path& folder, const net::Address& address,
                  const std::string& replaced) {
  if (Folder::exists(folder)) {
    throw WrongFolder(
        fmt::format("{} holds a database; a new member needs an empty folder", folder.string()));
  }
  const server::Answer answer = contact.ask_all(server::AskCredentials{}).front();
  std::vector<cluster::Address> members;
  for (const cluster::MemberStatus& member : answer.status.members) {
    if (member.address.name == replaced && member.role != cluster::Role::unknown) {
      throw Misuse(fmt::format("{} is running; stop it first", replaced));
    }
    members.push_back(member.address);
  }
  require_free_ports(member_at(0, address), "--address");
  make_folder(folder);

  Membership membership{.cluster = answer.cluster};
  etcd::Gateway gateway(membership.secret(parse_keys(answer.credentials.keys)),
                        ports_of(members, Port::etcd_clients));
  const auto add_self = [&](cluster::Configuration& held) {
    if (std::ranges::count(held.members, membership.self) > 0) return;
    membership.self = admit(held.members, address, replaced);
  };
  membership.members = etcd::change_register(gateway, etcd_patience, add_self).members;
  membership.save(folder);
  Folder::create_without_store(folder, answer.credentials);
  fmt::print(stderr,
             "This is {}. Start it with `strake serve {}`, and it will copy the database.\n",
             membership.self->name, printable(folder.string()));
}

void force_cluster(const fs::path& folder) {
  const Folder database(folder);
  const Membership membership = Membership::required_of(folder);
  const cluster::Address& self = membership.member();
  database.require_unused();
  PosixDisk disk(folder);
  require_nobody_serves(database);

  const etcd::Node node = etcd::Node::inside(database, membership);
  std::optional<etcd::Child> own_etcd;
  if (membership.runs_etcd && node.has_data()) own_etcd.emplace(node.resume());
  etcd::Gateway gateway(membership.secret(database.keys()),
                        ports_of(membership.members, Port::etcd_clients));
  const bool keeps_etcd = is_registered(gateway, self);
  if (!keeps_etcd && !membership.runs_etcd) {
    throw Unavailable("etcd does not answer; `strake cluster start` runs it");
  }

  begin_new_history(disk);
  database.adopt();
  const cluster::Configuration alone = first_configuration(disk, self);
  if (keeps_etcd) {
    etcd::change_register(gateway, etcd_patience, [&](cluster::Configuration& held) {
      held = {.history = alone.history,
              .term = std::max(held.term, alone.term),
              .in_sync = alone.in_sync,
              .members = held.members};
    });
  } else {
    own_etcd.reset();
    found(database, new_cluster_of(self), alone);
  }
  fmt::print(stderr,
             "{} now has a new history, which needs a new backup. Start it with `strake serve {}`. "
             "Empty the other members' folders, and bring them back with `strake cluster {}`.\n",
             self.name, printable(folder.string()),
             !keeps_etcd            ? "join"
             : membership.runs_etcd ? "replace"
                                    : "start");
}

void share_accounts(const Folder& folder) {
  if (!Membership::of(folder.path())) return;
  const server::AskCredentials request{folder.credentials().accounts};
  for (const server::Answer& answer : Contact(folder).ask_all(request)) {
    folder.merge_accounts(parse_accounts(answer.credentials.accounts));
  }
}

void share_backup(const Target& target, CommitNumber commit) {
  if (net::Url::parse(target.url).addresses.size() == 1) return;
  try {
    std::ignore = Contact(target).ask_all(server::NoteBackup{commit});
  } catch (const Unavailable& error) {
    fmt::print(stderr, "The backup is whole, but the standbys were not told: {}\n",
               printable(error.what()));
  }
}

cluster::Configuration first_configuration(Disk& disk, const cluster::Address& first) {
  const Store store(disk, {}, AsStandby{});
  return {.history = store.history(),
          .term = store.rank().term,
          .in_sync = {first.name},
          .members = {first}};
}

void require_free_ports(const cluster::Address& member, const char* flag) {
  net::asio::io_context context;
  for (const Port port : {Port::clients, Port::members, Port::etcd_clients, Port::etcd_peers}) {
    std::ignore = server::listen_on(context, listening_for(port_of(member, port)), flag);
  }
}

}  // namespace strake::cli
