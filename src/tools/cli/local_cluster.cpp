#include "cli/local_cluster.hpp"

#include <sys/stat.h>

#include <csignal>
#include <set>
#include <thread>

#include <fmt/format.h>

#include "cli/member_commands.hpp"
#include "cli/streams.hpp"
#include "etcd/home.hpp"
#include "folder/anchor_verdict.hpp"
#include "folder/errors.hpp"
#include "folder/kinds.hpp"
#include "runtime/cluster/overview.hpp"

namespace strake::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr const char* settings_file = "strake.toml";
constexpr unsigned ports_of_a_server = ports_of_a_member + 1;  // The last is for its metrics.
constexpr auto start_patience = 30s;  // Unless a server is recovering or copying.
// Longer than a standby is ever kept out of sync for having been unsteady.
constexpr auto time_to_settle = 45s;

bool holds_database(const fs::path& path) {
  const auto folder = Directory::find(path);
  return folder && Folder::is_in(*folder);
}

struct Server {
  Server(const fs::path& top, unsigned its_number)
      : number(its_number),
        folder(top / member_at(number, {}).name),
        log(folder.string() + ".log"),
        daemon(folder.string() + ".pid") {}

  [[nodiscard]] bool is_member() const {
    return holds_database(folder) && MemberFile::is_in(Directory(folder));
  }
  [[nodiscard]] net::Address address(unsigned first_port) const {
    return {.port = static_cast<std::uint16_t>(first_port + (number - 1) * ports_of_a_server)};
  }

  unsigned number;
  fs::path folder;
  fs::path log;
  etcd::Daemon daemon;
};

std::vector<Server> servers_in(const fs::path& top) {
  std::vector<Server> servers;
  for (unsigned number = 1; number <= cluster::full_cluster; ++number) {
    servers.emplace_back(fs::absolute(top), number);
  }
  return servers;
}

// Keeps out another start or stop, for as long as the result lives.
PrivateFile lock_cluster(const fs::path& top) {
  if (!exists(top / port_file)) {
    throw WrongFolder(fmt::format("{} was not made by `strake cluster start`", top.string()));
  }
  PrivateFile file(Directory(top), port_file, O_RDWR);
  file.lock();
  return file;
}

void require_movable(const fs::path& top, const char* part) {
  struct statx status{};
  if (statx(AT_FDCWD, (top / part).c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &status) != 0) {
    throw_disk_error("examine", top / part);
  }
  if (S_ISDIR(status.stx_mode) && (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) return;
  throw WrongFolder(fmt::format(
      "{} is a link or a mount, which `cluster start` cannot move; use `strake cluster init`",
      (top / part).string()));
}

void create(const fs::path& top, unsigned port, std::size_t memory) {
  constexpr unsigned highest = 65'536 - cluster::full_cluster * ports_of_a_server;
  if (port == 0 || port > highest) throw Misuse(fmt::format("--port must be 1 to {}", highest));
  if (holds_database(top)) {
    if (MemberFile::is_in(Directory(top))) {
      throw WrongFolder(
          fmt::format("{} is one member's folder; run `strake serve` on it", top.string()));
    }
    const Folder database(top);
    require_servable(database);
    // Once it has been moved and adopted, it replaces whatever was served there.
    if (const auto objection = objection_to(database, servers_in(top).front().address(port))) {
      refuse_old_folder(database.directory(), *objection);
    }
    for (const char* part : store_folders) require_movable(top, part);
  }
  for (const Server& server : servers_in(top)) require_free_ports(server.address(port), "--port");
  if (!holds_database(top)) Folder::create(top);
  if (!exists(top / settings_file)) {
    replace_file(Directory(top), settings_file,
                 fmt::format("# Flags of `strake serve`, for each server.\nmemory = \"{}MiB\"\n",
                             memory / limits::mib));
  }
  replace_file(Directory(top), port_file, fmt::format("{}\n", port));
}

// It can be repeated, since the files that make a database go last.
void move_database(const fs::path& from, const fs::path& to) {
  make_folder(to);
  std::vector<std::string> names(store_folders.begin(), store_folders.end());
  std::ranges::copy(Folder::own_files(), std::back_inserter(names));
  for (const std::string& name : names) {
    if (exists(from / name)) fs::rename(from / name, to / name);
  }
  Directory(to).force();
  Directory(from).force();
}

class Starter {
 public:
  explicit Starter(const LocalCluster& options)
      : options_(options), top_(fs::absolute(options.folder)), port_(std::stoul(lock_.read())) {
    if (options.port.value_or(port_) != port_) {
      throw Misuse(fmt::format("this cluster was made with --port {}", port_));
    }
    const Server& first = servers_.front();
    if (holds_database(top_)) {
      require_no_other_database(top_);
      move_database(top_, first.folder);
      Folder(first.folder).adopt(/*new_history=*/false);
    }
    if (std::ranges::any_of(servers_, &Server::is_member)) return;
    const auto kept = std::ranges::find_if(servers_, holds_database, &Server::folder);
    const fs::path& database = (kept == servers_.end() ? first : *kept).folder;
    require_no_other_database(database);
    require_servable(Folder(database));
    if (database != first.folder) make_first(database);
    init_cluster(first.folder, first.address(port_));
  }

  // Gives the primary, once any one machine may be lost.
  cluster::Address start() {
    Time give_up_at = LeaseClock::now() + start_patience;
    for (bool has_served = false;; std::this_thread::sleep_for(20ms)) {
      try {
        keep_all();
        const auto overviews = contact().survey();
        const cluster::Status& status = overviews.front().status;
        const auto primary = server::serving_primary(status);
        const std::vector<std::string> problems = server::problems_in(overviews);
        const Time now = LeaseClock::now();
        if (primary && status.can_lose_one && overviews.size() == cluster::full_cluster)
          return *primary;
        if (primary && !std::exchange(has_served, true)) give_up_at = now + time_to_settle;
        if (std::ranges::any_of(status.members, is_busy))
          give_up_at = std::max<Time>(give_up_at, now + start_patience);
        throw Unavailable(fmt::to_string(fmt::join(problems, "; ")));
      } catch (const Unavailable&) {
        if (LeaseClock::now() > give_up_at) throw;
      }
    }
  }

 private:
  static bool is_busy(const cluster::MemberStatus& member) {
    return member.role == cluster::Role::recovering || member.role == cluster::Role::copying ||
           member.checks_copy;
  }

  void require_no_other_database(const fs::path& database) const {
    for (const Server& server : servers_) {
      if (server.folder == database || !holds_database(server.folder)) continue;
      throw WrongFolder(
          fmt::format("both {} and {} hold a database; move away the files of the one that is not "
                      "this cluster's",
                      database.string(), server.folder.string()));
    }
  }

  // Any server may outlast `cluster dissolve`, but a new cluster's first member has the first name.
  void make_first(const fs::path& database) const {
    const fs::path& first = servers_.front().folder;
    std::error_code error;
    fs::rename(database, first, error);
    if (error) {
      throw WrongFolder(fmt::format("the database is in {}; move it to {}, which failed: {}",
                                    database.string(), first.string(), error.message()));
    }
    Directory(top_).force();
  }

  [[nodiscard]] server::Contact contact(Duration timeout = 2s) const {
    return {Folder(member_within(top_)), timeout};
  }

  void make_member(const Server& server) {
    server.daemon.await_end(0s);
    const Folder other(member_within(top_));
    const auto bootstrap = server::Bootstrap::from(other, MemberFile::read(other.directory()));
    const cluster::Address self = member_at(server.number, server.address(port_));
    if (std::ranges::count(bootstrap.sender.membership.members, self) > 0) {
      return furnish(server.folder, bootstrap, self, /*emptied=*/true);
    }
    join_cluster(contact(start_patience), server.folder, server.address(port_), {});
  }

  // Those that have data come first, since the rest may have to join them.
  void keep_all() {
    for (const bool has_data : {true, false}) {
      for (const Server& server : servers_) {
        if (holds_database(server.folder) == has_data) keep(server);
      }
    }
  }

  // A process that has just been killed may seem to run, so each is looked at again and again.
  void keep(const Server& server) {
    if (!holds_database(server.folder)) make_member(server);
    if (server.daemon.running() || Folder(server.folder).announced()) return;
    if (!started_.insert(server.number).second) {
      throw Error(fmt::format("{} has ended; {} says: {}", server.folder.filename().string(),
                              server.log.string(), etcd::last_words(server.log)));
    }
    net::Address metrics = server.address(port_);
    metrics.port += ports_of_a_member;
    std::vector<std::string> command = {fs::read_symlink("/proc/self/exe"),
                                        "serve",
                                        server.folder,
                                        "--config",
                                        top_ / settings_file,
                                        "--metrics",
                                        metrics.to_string()};
    if (options_.memory) command.push_back(fmt::format("--memory={}", *options_.memory));
    server.daemon.start({command, server.log});
  }

  const LocalCluster& options_;
  const fs::path top_;
  const PrivateFile lock_ = lock_cluster(top_);
  const unsigned port_;
  const std::vector<Server> servers_ = servers_in(top_);
  std::set<unsigned> started_;
};

}  // namespace

void start_cluster(const LocalCluster& options) {
  etcd::require_installed();
  if (!exists(options.folder / port_file)) {
    create(options.folder, options.port.value_or(net::default_port),
           options.memory.value_or(usual_local_memory));
  }
  const cluster::Address primary = Starter(options).start();
  fmt::print(stderr,
             "The cluster is ready, with {} as its primary. `strake url {}` prints its URL.\n",
             primary.name, printable(options.folder.string()));
}

void stop_cluster(const fs::path& folder) {
  const PrivateFile lock = lock_cluster(folder);
  for (const int number : {SIGTERM, SIGCONT}) {
    for (const Server& server : servers_in(folder)) server.daemon.signal(number);
  }
  for (const Server& server : servers_in(folder)) server.daemon.await_end(start_patience);
}

fs::path member_within(const fs::path& folder) {
  std::error_code unreadable;
  if (!exists(folder / port_file, unreadable)) return folder;
  fs::path chosen = folder;
  for (const Server& server : servers_in(folder)) {
    if (!server.is_member()) continue;
    if (Folder(server.folder).announced()) return server.folder;
    if (chosen == folder) chosen = server.folder;
  }
  for (const Server& server : servers_in(folder)) {
    if (server.is_member()) MemberFile::require_active(Directory(server.folder));
  }
  return chosen;
}

}  // namespace strake::cli
