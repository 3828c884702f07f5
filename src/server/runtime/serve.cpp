#include "runtime/serve.hpp"

#include <sys/resource.h>

#include <spdlog/spdlog.h>
#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/signal_set.hpp>

#include "core/status.hpp"
#include "etcd/keeper.hpp"
#include "folder/errors.hpp"
#include "folder/home_mark.hpp"
#include "net/crypto.hpp"
#include "runtime/archiver.hpp"
#include "runtime/cluster/member_host.hpp"
#include "runtime/cpu_plan.hpp"
#include "runtime/door.hpp"
#include "runtime/memory_plan.hpp"
#include "runtime/monitor/monitor.hpp"
#include "runtime/service_host.hpp"
#include "runtime/stop_deadline.hpp"
#include "runtime/store_threads.hpp"
#include "store/file_system.hpp"
#include "store/posix_disk.hpp"

namespace strake::server {
namespace {

namespace asio = net::asio;

// Raises the limit on open files, and says how many connections it allows. The rest are kept for
// the store, which clients must not be able to starve.
std::size_t claim_connections() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  getrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_cur - std::min<rlim_t>(files.rlim_cur / 2, 4096);
}

// The threads of a server that serves one store all its life, started and stopped in a safe order.
class Engine {
 public:
  Engine(Store& store, const MemoryPlan& memory, Vitals& vitals, Alarm& alarm)
      : workers_(plan_workers(net::usable_cpus()), alarm),
        host_(memory.core, memory.frames, store, {workers_, flush_wanted_, vitals, alarm}),
        store_threads_(store, flush_wanted_,
                       {.publish = [this](Forced forced) { host_.on_forced(std::move(forced)); },
                        .force_begins = [&vitals] { vitals.flush_begins(); },
                        .force_ends = [&vitals] { vitals.flush_ends(); }},
                       alarm) {}
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  // Commits that are in the log are forced and acknowledged before the clients are dismissed.
  ~Engine() { host_.drain(); }

  [[nodiscard]] Workers& workers() { return workers_; }
  [[nodiscard]] ServiceHost& host() { return host_; }
  [[nodiscard]] LogDriver& log() { return store_threads_.driver(); }

 private:
  Signal flush_wanted_;
  Workers workers_;
  ServiceHost host_;
  StoreThreads store_threads_;
};

std::optional<std::string> status_json(ServiceHost& host, const Store& store, Vitals& vitals) {
  const auto report = host.report();
  if (!report) return std::nullopt;
  return report->to_json(store.status(), vitals.report());
}

// Where clients can reach a server that listens on `endpoint`.
net::Address public_address(const asio::ip::tcp::endpoint& endpoint) {
  const auto address = endpoint.address();
  return {address.is_unspecified() ? asio::ip::host_name() : address.to_string(), endpoint.port()};
}

// What a single server and a member of a cluster have in common.
class Server {
 public:
  // The port is taken first: a mistake shows at once, and early clients wait out the recovery.
  Server(const ServeOptions& options, const Folder& folder, const net::Address& usual_address)
      : options_(options),
        folder_(folder),
        disk_(folder.path()),
        acceptor_(listen_on(context_, options.listen.value_or(usual_address), "--listen")),
        endpoint_(acceptor_.local_endpoint()),
        announcement_(folder.announce(public_address(endpoint_))),
        memory_(options.memory) {
    require_overwriting_in_place(folder.path());
    memory_.core.signing_key = folder.keys().signing;
    memory_.core.sessions = std::min(memory_.core.sessions, most_admitted(capacity_));
  }

  void serve_alone() {
    spdlog::info("recovering");
    Store store(disk_, options_.store, net::random_number());
    const HomeMarkKeeper home_mark(folder_.path());
    if (const std::uint64_t mended = store.status().mended_groups; mended > 0) {
      spdlog::warn(
          "mended a sector in {} of the log's groups; unless the power was cut, check the disk",
          mended);
    }
    std::optional<Archiver> archiver;
    if (options_.archive) archiver.emplace(*options_.archive, folder_, store, vitals_);
    Engine engine(store, memory_, vitals_, alarm_);
    Roster roster(folder_, {.read = [&] { return store.accounts(); },
                            .append = std::bind_front(&LogDriver::append_accounts, &engine.log())});
    const Door door(context_, std::move(acceptor_), folder_, roster, capacity_, engine.workers(),
                    {.admit = std::bind_front(&ServiceHost::admit, &engine.host()),
                     .on_revoked = std::bind_front(&ServiceHost::on_revoked, &engine.host())});
    run([&] { return status_json(engine.host(), store, vitals_); },
        fmt::format("at commit {}", store.newest().commit()));
    std::ignore = roster.refresh();  // So that the last change is logged and archived.
  }

  void serve_as_member(const Membership& membership) {
    etcd::Gateway gateway(membership.secret(folder_.keys()),
                          ports_of(membership.members, Port::etcd_clients));
    std::optional<etcd::Keeper> keeper;
    if (membership.runs_etcd) {
      keeper.emplace(etcd::Node::inside(folder_, membership), gateway, folder_.was_copied(),
                     std::bind_front(&Vitals::on_etcd_vote, &vitals_));
    }
    Workers workers(plan_workers(net::usable_cpus()), alarm_);
    const Grounds grounds{options_, memory_, folder_, disk_, vitals_, workers, alarm_};
    MemberHost member(grounds, membership, gateway, context_, std::move(acceptor_), capacity_);
    run([&] { return member.status_json(); }, "as " + membership.member().name);
    member.hand_over();
  }

  void rethrow_failure() const { alarm_.rethrow_if_sounded(); }

 private:
  // Runs the door and the monitor until a signal or a failure.
  void run(Monitor::Source status, const std::string& standing) {
    const Monitor monitor(options_.metrics, std::move(status));
    vitals_.on_monitor(monitor.address().to_string());
    spdlog::info("metrics on http://{}/metrics", monitor.address().to_string());
    // Once these are gone, a second signal ends the process at once, which is just as safe.
    asio::signal_set signals(context_, SIGTERM, SIGINT);
    signals.async_wait([this](auto /*error*/, int /*signal*/) { context_.stop(); });
    deadline_.emplace();
    spdlog::info("ready on {} {}, with {} MiB of memory and room for {} connections",
                 net::Address{endpoint_.address().to_string(), endpoint_.port()}.to_string(),
                 standing, options_.memory / limits::mib, memory_.core.sessions);
    alarm_.guard([this] { context_.run(); });
    deadline_->begin();
    spdlog::info("stopping");
  }

  const ServeOptions& options_;
  const Folder& folder_;
  const std::size_t capacity_ = claim_connections();
  PosixDisk disk_;
  asio::io_context context_{1};
  asio::ip::tcp::acceptor acceptor_;
  const asio::ip::tcp::endpoint endpoint_;
  const std::unique_ptr<PrivateFile> announcement_;
  MemoryPlan memory_;
  std::optional<StopDeadline> deadline_;  // It outlives all that a stop has to wait for.
  Alarm alarm_{[this] { context_.stop(); }};
  Vitals vitals_{folder_};
};

}  // namespace

void serve(const ServeOptions& options) {
  const Folder folder(options.folder);
  folder.require_unused();
  if (const auto membership = Membership::of(options.folder)) {
    Server server(options, folder, listening_for(port_of(membership->member(), Port::clients)));
    server.serve_as_member(*membership);
    return server.rethrow_failure();
  }

  folder.require_current();
  Server server(options, folder, {});
  server.serve_alone();
  try {
    server.rethrow_failure();
  } catch (const Halted& halted) {
    folder.mark_behind(halted.what());
    throw;
  }
}

}  // namespace strake::server
