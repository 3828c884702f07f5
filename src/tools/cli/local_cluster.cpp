#include "cli/local_cluster.hpp"

#include <csignal>
#include <thread>

#include <fmt/format.h>

#include "cli/cluster_commands.hpp"
#include "cli/streams.hpp"
#include "etcd/node.hpp"
#include "folder/errors.hpp"
#include "net/crypto.hpp"
#include "runtime/cluster/overview.hpp"
#include "runtime/memory_plan.hpp"
#include "store/posix_disk.hpp"

namespace strake::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr const char* settings_file = "strake.toml";
constexpr unsigned ports_of_a_server = ports_of_a_member + 1;  // The last is for its metrics.
constexpr auto start_patience = 30s;  // Unless a server is recovering or copying.
constexpr auto time_to_settle = 3s;

// One of the cluster's processes.
struct Process {
  Process(const fs::path& top, const std::string& name)
      : folder(top / name), log(top / (name + ".log")), daemon(top / (name + ".pid")) {}

  [[noreturn]] void fail() const {
    throw Error(fmt::format("{} has ended; {} says: {}", folder.filename().string(), log.string(),
                            etcd::last_words(log)));
  }

  fs::path folder;
  fs::path log;
  etcd::Daemon daemon;
};

Process server_of(const fs::path& top, const cluster::Address& member) {
  return {top, member.name};
}

Process etcd_of(const fs::path& top, const cluster::Address& member) {
  return {top, fmt::format("etcd-{}", number_of(member))};
}

std::vector<cluster::Address> members_from(unsigned port) {
  constexpr unsigned highest = 65'536 - full_cluster * ports_of_a_server;
  if (port == 0 || port > highest) throw Misuse(fmt::format("--port must be 1 to {}", highest));
  std::vector<cluster::Address> members;
  for (unsigned number = 1; number <= full_cluster; ++number, port += ports_of_a_server) {
    members.push_back(member_at(number, {.port = static_cast<std::uint16_t>(port)}));
  }
  return members;
}

Membership local_membership(const fs::path& top) {
  Membership membership = Membership::required_of(top);
  if (membership.self) {
    throw WrongFolder(
        fmt::format("{} is one member's folder; run `strake serve` on it", top.string()));
  }
  return membership;
}

class Starter {
 public:
  explicit Starter(const LocalCluster& options)
      : options_(options), top_(fs::absolute(options.folder)), is_new_(!Membership::of(top_)) {
    if (is_new_) {
      create();
    } else {
      membership_ = local_membership(top_);
      lock_.emplace(top_);
    }
    if (options.port && members_from(*options.port) != membership_.members) {
      throw Misuse(fmt::format("this cluster was made with --port {}",
                               port_of(membership_.members.front(), Port::clients).port));
    }
  }

  // Gives the primary.
  cluster::Address start() {
    const Contact contact{Folder(top_)};
    Time give_up_at = LeaseClock::now() + start_patience;
    Time settled_at = never;
    for (std::string obstacle;; std::this_thread::sleep_for(20ms)) {
      for (const cluster::Address& member : membership_.members) keep_server(member);
      try {
        const bool etcd_is_whole = keep_etcd();
        const auto answers = contact.ask_all(server::AskStatus{});
        const cluster::Status& status = answers.front().status;
        const auto primary = server::serving_primary(status);
        const std::vector<std::string> problems = server::problems_in(status);
        if (primary && !is_new_)
          settled_at = std::min(settled_at, LeaseClock::now() + time_to_settle);
        if (etcd_is_whole && answers.size() == full_cluster && problems.empty()) return *primary;
        if (primary && LeaseClock::now() > settled_at) return *primary;
        obstacle = fmt::format("{}", fmt::join(problems, "; "));
        if (std::ranges::any_of(status.members, is_busy)) {
          give_up_at = LeaseClock::now() + start_patience;
        }
      } catch (const Unavailable& error) {
        obstacle = error.what();
      }
      if (LeaseClock::now() > give_up_at) throw Unavailable(obstacle);
    }
  }

 private:
  static bool is_busy(const cluster::MemberStatus& member) {
    return member.role == cluster::Role::recovering || member.role == cluster::Role::copying;
  }

  // Each step may be repeated, until the last makes the cluster exist.
  void create() {
    membership_ = {.cluster = net::random_hex(net::secret_bytes),
                   .members = members_from(options_.port.value_or(net::default_port)),
                   .runs_etcd = false};
    const std::size_t memory = memory_for_each();
    if (Folder::exists(top_)) Folder(top_).require_unused();
    for (const cluster::Address& member : membership_.members) require_free_ports(member, "--port");
    if (!Folder::exists(top_)) Folder::create(top_);
    Folder(top_).require_current();
    lock_.emplace(top_);

    const cluster::Address& first = membership_.members.front();
    const fs::path home = server_of(top_, first).folder;
    Folder(top_).move_store_to(home);
    furnish(first);
    PosixDisk disk(home);
    cluster::Configuration configuration = first_configuration(disk, first);
    configuration.members = membership_.members;
    node_of(first).found(configuration);
    replace_file(top_ / settings_file,
                 fmt::format("# Flags of `strake serve`, for each server.\nmemory = \"{}MiB\"\n",
                             memory / limits::mib));
    membership_.save(top_);
  }

  [[nodiscard]] std::size_t memory_for_each() const {
    const std::size_t usable = server::usable_memory();
    return server::choose_memory(options_.memory, options_.memory ? usable : usable / full_cluster);
  }

  void furnish(const cluster::Address& member) const {
    const fs::path home = server_of(top_, member).folder;
    make_folder(home);
    Membership own = membership_;
    own.self = member;
    own.save(home);
    Folder::create_without_store(home, Folder(top_).credentials());
  }

  [[nodiscard]] etcd::Node node_of(const cluster::Address& member) const {
    return {etcd_of(top_, member).folder, member, membership_.secret(Folder(top_).keys())};
  }

  // A process that has just been killed may seem to run, so each is looked at again and again.
  void keep_server(const cluster::Address& member) {
    const Process server = server_of(top_, member);
    if (!Folder::exists(server.folder)) {
      server.daemon.await_end(0s);
      furnish(member);
    }
    if (server.daemon.running() || Folder(server.folder).announced()) return;
    net::Address metrics = port_of(member, Port::clients);
    metrics.port += ports_of_a_member;
    std::vector<std::string> command = {fs::read_symlink("/proc/self/exe"),
                                        "serve",
                                        server.folder,
                                        "--config",
                                        top_ / settings_file,
                                        "--metrics",
                                        metrics.to_string()};
    if (options_.memory) command.push_back(fmt::format("--memory={}", memory_for_each()));
    if (!started_.insert(server.folder).second) server.fail();
    server.daemon.start({command, server.log});
  }

  // Says whether all of its members vote. They can only join one at a time, and need the others.
  bool keep_etcd() {
    if (!gateway_) {
      gateway_.emplace(membership_.secret(Folder(top_).keys()),
                       ports_of(membership_.members, Port::etcd_clients));
    }
    for (const cluster::Address& member : membership_.members) {
      if (node_of(member).has_data() && needs_start(member))
        start_etcd(member, node_of(member).resume());
    }
    return std::ranges::all_of(membership_.members, [&](const cluster::Address& member) {
      if (needs_start(member)) start_etcd(member, node_of(member).enrol(*gateway_));
      return votes(member);
    });
  }

  bool votes(const cluster::Address& member) {
    try {
      if (!voters_.contains(member.name)) node_of(member).promote(*gateway_);
      voters_.insert(member.name);
      return true;
    } catch (const Unavailable&) {
      return false;
    }
  }

  [[nodiscard]] bool needs_start(const cluster::Address& member) const {
    const Process process = etcd_of(top_, member);
    if (process.daemon.running()) return false;
    if (started_.contains(process.folder)) process.fail();
    return true;
  }

  void start_etcd(const cluster::Address& member, etcd::Program program) {
    const Process process = etcd_of(top_, member);
    program.log = process.log;
    started_.insert(process.folder);
    voters_.erase(member.name);
    process.daemon.start(program);
  }

  const LocalCluster& options_;
  const fs::path top_;
  const bool is_new_;
  std::optional<PosixDisk> lock_;  // Keeps out another start or stop.
  Membership membership_;
  std::optional<etcd::Gateway> gateway_;
  std::set<fs::path> started_;
  std::set<cluster::Name> voters_;
};

}  // namespace

void start_cluster(const LocalCluster& options) {
  const cluster::Address primary = Starter(options).start();
  fmt::print(stderr,
             "The cluster is ready, with {} as its primary. `strake url {}` prints its URL.\n",
             primary.name, printable(options.folder.string()));
}

void stop_cluster(const fs::path& folder) {
  const Membership membership = local_membership(folder);
  const PosixDisk lock(folder);
  // Without etcd, no server can drop another that happens to stop sooner.
  for (const auto process_of : {etcd_of, server_of}) {
    const bool is_etcd = process_of == etcd_of;
    for (const cluster::Address& member : membership.members) {
      process_of(folder, member).daemon.signal(is_etcd ? SIGKILL : SIGTERM);
      process_of(folder, member).daemon.signal(SIGCONT);
    }
    for (const cluster::Address& member : membership.members) {
      process_of(folder, member).daemon.await_end(start_patience);
    }
  }
}

}  // namespace strake::cli
