#include "runtime/serve.hpp"

#include <sys/resource.h>

#include <spdlog/spdlog.h>
#include <boost/asio/ip/host_name.hpp>

#include "archive/succession.hpp"
#include "core/sessions/proofs.hpp"
#include "folder/errors.hpp"
#include "folder/generation.hpp"
#include "folder/inherited_accounts.hpp"
#include "folder/member_file.hpp"
#include "folder/replacement.hpp"
#include "net/crypto.hpp"
#include "net/threads.hpp"
#include "runtime/archive/archive_hooks.hpp"
#include "runtime/archive/archive_reading.hpp"
#include "runtime/archive/archive_watch.hpp"
#include "runtime/archive/archiver.hpp"
#include "runtime/archive/left_archives.hpp"
#include "runtime/archive_wait.hpp"
#include "runtime/cluster/serve_member.hpp"
#include "runtime/connections/service_host.hpp"
#include "runtime/listener/listener.hpp"
#include "runtime/monitor/monitor.hpp"
#include "runtime/sizing.hpp"
#include "runtime/store_threads.hpp"
#include "runtime/threads/stop_signals.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/recovery/ownership.hpp"

namespace strake::server {

namespace asio = net::asio;

std::size_t raise_file_limit() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  getrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_cur;
}

// How many connections the limit allows, once all else has started. The rest are kept for the
// store, which clients must not be able to starve.
std::size_t connections_within(std::size_t file_limit) {
  // What the store, the archive and the monitor may open at once as they work.
  constexpr std::size_t working_files = 64;
  // The listener keeps half of these for pending clients.
  constexpr std::size_t fewest_connections = 32;
  const auto open_files = Directory::find("/proc/self/fd");
  const std::size_t own = (open_files ? open_files->list().size() : working_files) + working_files;
  if (file_limit < own + fewest_connections) {
    throw Misuse(fmt::format(
        "the limit on open files is {}, and the server needs at least {}; raise it (`ulimit -Hn`)",
        file_limit, own + fewest_connections));
  }
  return file_limit - std::max(own, std::min<std::size_t>(file_limit / 2, 4096));
}

// One for each CPU. Under a quota, more would only spend it early and then all stand still
// together. But a second must be there to read heartbeats while the first is in the core.
std::size_t worker_count() {
  constexpr std::size_t fewest = 2;
  constexpr std::size_t most = 32;
  return std::clamp(net::cpu_share(), fewest, most);
}

// The size of each pool that connections share.
std::size_t pool_bytes(const StoreOptions& options) {
  return std::max<std::size_t>(options.memory_bytes / 4, 256 * limits::mib);
}

// Commit numbers wait in memory for their file, and take as much again while it is written.
StoreOptions fitted(StoreOptions options) {
  const std::uint64_t affordable = std::max<std::uint64_t>(options.memory_bytes / 2048, 1 << 16);
  options.receipts_per_file = std::min(options.receipts_per_file, affordable);
  return options;
}

core::Settings core_settings(const Keys& keys, const Lineage& lineage,
                             const StoreOptions& options) {
  return core::with_room_for_commits(
      {.signing_key = keys.signing,
       .tls_key = keys.tls,
       .lineage = lineage,
       .session_pool = pool_bytes(options),
       .tracked_runs = std::min(core::Settings().tracked_runs, pool_bytes(options) / 64),
       .waiting_image_bytes = options.memory_bytes / 16},
      options.memory_bytes);
}

namespace {

constexpr Duration time_to_leave_old_archive = std::chrono::seconds(2);

// Every thread but the listener's, started and stopped in a safe order.
class Engine {
 public:
  Engine(const Folder& folder, const Lineage& lineage, Store& store, const StoreOptions& options,
         std::size_t workers, const std::shared_ptr<ServerHealth>& health, AnchorKeeper& anchor,
         Alarm& alarm)
      : workers_(workers, alarm),
        // Nothing is published before the host has appended it.
        store_threads_(
            store, [this](Forced forced) { host_.on_forced(std::move(forced)); }, health, anchor,
            alarm),
        host_(core_settings(folder.keys(), lineage, options), pool_bytes(options), store,
              {workers_, [this] { store_threads_.on_work(); }, *health, alarm}) {}
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  // Commits that are in the log are forced and acknowledged before the clients are dismissed.
  ~Engine() {
    host_.drain();
    store_threads_.stop();
  }

  [[nodiscard]] ServiceHost& host() { return host_; }

 private:
  Workers workers_;
  StoreThreads store_threads_;
  ServiceHost host_;
};

// Where clients can reach a server that listens on `endpoint`.
net::Address public_address(const asio::ip::tcp::endpoint& endpoint) {
  const auto address = endpoint.address();
  return {address.is_unspecified() ? asio::ip::host_name() : address.to_string(), endpoint.port()};
}

net::Address anchored_address(const asio::ip::tcp::endpoint& endpoint) {
  return endpoint.address().is_unspecified() ? net::Address{std::string(any_host), endpoint.port()}
                                             : public_address(endpoint);
}

void mark_if_behind(const Folder& folder, const Alarm& alarm) {
  try {
    alarm.rethrow_if_sounded();
  } catch (const Halted& halted) {
    try {
      folder.mark_behind(halted.what());
    } catch (const DiskError& error) {
      spdlog::error("could not mark the folder as old, so do not serve it again: {}", error.what());
    }
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): serve() ends by throwing it.
  }
}

void require_no_rehearsal(const Folder& folder, Store& store, const net::Address& address,
                          const std::optional<ArchivePlace>& archive) {
  const bool has_own = store.accounts().value_or(Accounts()).archive.history == store.history();
  const bool takes_archive = archive && !archive->is_new() && !has_own;
  const auto why = settle_replacement(
      folder, {store.history(), store.newest().commit(), address, takes_archive});
  if (!why) return;
  store.close();
  // The advice for a rehearsal would not get past these two.
  if (archive && !require_no_proof_in(*archive, folder, store)) {
    if (const auto found = Directory::find(archive->path))
      require_unattended(*found, folder.origin());
  }
  throw CopiedFolder(*why);
}

// It leaves `options` as the next call needs them.
Ending try_to_serve(ServeOptions& options, ArchiveWait& wait) {
  const std::size_t file_limit = raise_file_limit();
  Folder folder(options.folder);
  Descriptor turn = folder.take_turn();
  folder = Folder(folder.directory());  // A command may have replaced its keys.
  if (const auto address = folder.announced()) {
    throw FolderInUse(fmt::format("another server is using {}, at {}; stop it first",
                                  options.folder.string(), address->to_string()));
  }
  folder.require_current();
  mend_lineage(folder.directory());
  if (MemberFile::is_in(folder.directory())) {
    serve_member(options, folder, std::move(turn), file_limit);
    return Ending::stopped;
  }
  std::unique_ptr<PrivateFile> announcement;  // Its end tells commands that the disk is free.
  PosixDisk real_disk(folder.directory());
  WatchedDisk disk(real_disk);
  folder.directory().force_path();  // It may just have been renamed.

  // The port is taken first: a mistake shows at once, and early clients wait out the recovery.
  asio::io_context context{1};
  auto acceptor = listen_on(context, options.listen.value_or(net::Address()), "--listen");
  const auto endpoint = acceptor.local_endpoint();
  announcement = folder.announce(public_address(endpoint));
  turn = Descriptor();

  AnchorKeeper anchor(folder, anchored_address(endpoint));
  spdlog::info("recovering");
  require_inherited_accounts(folder, disk);
  Store store(disk, fitted(options.store), net::random_number());
  Accounts accounts = import_accounts(folder, store);
  folder.require_keys_of(accounts);
  if (const auto objection =
          anchor.judge(store.history(), {store.epochs(), accounts, store.newest().commit()})) {
    store.close();
    refuse_old_folder(folder.directory(), *objection);
  }
  try {
    folder.add_checksum();
  } catch (const DiskError& error) {
    spdlog::warn("the keys stay without a checksum for now: {}", error.what());
  }
  const auto choice =
      std::make_shared<ArchiveChoice>(options.archive, folder, store.history(), accounts);
  const std::optional<ArchivePlace> archive = choice->place();
  require_no_rehearsal(folder, store, anchored_address(endpoint), archive);
  store.tail().keep_log(archive.has_value());
  std::atomic<bool> stopped = false;
  const auto stop = [&] {
    stopped = true;
    options.on_stopping(nullptr);
    context.stop();
  };
  Alarm alarm(stop);
  bool must_wait = false;
  alarm.guard([&] { must_wait = archive && !wait.is_over(*archive, folder, store); });
  mark_if_behind(folder, alarm);
  alarm.rethrow_if_sounded();
  if (must_wait) {
    store.close();
    return Ending::awaits_archive;
  }
  std::optional<StopSignals> signals;
  {
    const ArchiveWatch watch(choice, folder, store.history(), alarm, accounts);
    const LeftArchives left(choice, folder.directory(), [&] { return store.newest().commit(); });
    const auto health = std::make_shared<ServerHealth>(folder, disk, [&](core::HostReport& report) {
      anchor.add_to(report);
      left.add_to(report);
    });
    ServerHealth& server_health = *health;
    mark_left_archives(*choice, store);
    std::optional<Archiving> archiving;
    if (archive) {
      archiving.emplace(
          *archive, folder, store, std::shared_ptr<ArchiveGate>(health, &health->archive()),
          ArchiverThread::Use::serving,
          [&](const Alarm& proof) { alarm.guard([&] { proof.rethrow_if_sounded(); }); });
    }
    mark_if_behind(folder, alarm);  // The archive may have shown it, and then nobody is served.
    alarm.rethrow_if_sounded();
    if (archive) mark_what_archive_lacks(server_health.archive(), *archive, store);
    // Before the store's threads, which might let go of log that a required archive lacks.
    ArchiveSteward steward(
        choice, archive,
        {options.archive_required.value_or(archive.has_value()), folder.directory(), &store.tail()},
        server_health, [&] { context.stop(); });
    const Lineage lineage = lineage_of(folder.directory());
    std::optional<AnchorKeeper::Running> anchoring;  // It outlasts the last commit.
    Engine engine(folder, lineage, store, options.store, worker_count(), health, anchor, alarm);
    AccountService account_service(folder, store, std::move(accounts), engine.host(), server_health,
                                   std::move(steward), alarm);
    const Monitor monitor(options.metrics,
                          [&] { return engine.host().status(std::chrono::seconds(3)); });
    server_health.on_monitor(monitor.address().to_string());
    spdlog::info("metrics on http://{}/metrics", monitor.address().to_string());
    signals.emplace(stop);
    const std::size_t capacity = connections_within(file_limit);
    Routing::State route{.host = &engine.host(), .account_service = &account_service};
    if (lineage.generation != 0) {
      route.members = {.signed_lineage = core::sign_lineage(lineage, false, folder.keys().tls)};
    }
    Routing routing(std::move(route));
    Listener listener(context, std::move(acceptor), folder, capacity, routing);
    anchoring.emplace(
        anchor, [&store] { return durable_position(store, [&store] { return store.epochs(); }); });
    spdlog::info("ready on {} at commit {}, with room for {} connections",
                 net::Address{endpoint.address().to_string(), endpoint.port()}.to_string(),
                 store.newest().commit(), capacity);
    alarm.guard([&context] { context.run(); });
    try {
      alarm.rethrow_if_sounded();
    } catch (const std::exception& error) {
      options.on_stopping(&error);
    }
    mark_if_behind(folder, alarm);  // At once, since stopping may take long or be cut short.
    alarm.guard([&] {
      if (!store.log_was_removed()) signals.reset();  // Or a signal would lose commits.
    });
    spdlog::info(stopped ? "stopping" : "starting again, since the archive has been changed");
    if (archiving && !stopped) archiving->limit_wait(time_to_leave_old_archive);  // It may hang.
    options.listen = net::Address{endpoint.address().to_string(), endpoint.port()};
  }
  mark_if_behind(folder, alarm);
  alarm.guard([&] { store.outlive_log(); });
  alarm.rethrow_if_sounded();
  store.close();
  return stopped ? Ending::stopped : Ending::archive_changed;
}

}  // namespace

void serve(const ServeOptions& options) {
  ServeOptions current = options;
  ArchiveWait wait(options.metrics);
  for (;;) {
    Ending ending = try_to_serve(current, wait);
    if (ending == Ending::awaits_archive) ending = wait.sit_out();
    if (ending == Ending::stopped) return;
    if (ending == Ending::archive_changed) current.archive.reset();  // The log has the last word.
  }
}

}  // namespace strake::server
