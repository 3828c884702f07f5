#include "runtime/cluster/serve_member.hpp"

#include <spdlog/spdlog.h>

#include "net/threads.hpp"
#include "runtime/archive/archive_watch.hpp"
#include "runtime/cluster/contact.hpp"
#include "runtime/cluster/member_host.hpp"
#include "runtime/monitor/monitor.hpp"
#include "runtime/sizing.hpp"
#include "runtime/threads/stop_signals.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/recovery/ownership.hpp"

namespace strake::server {
namespace {

void require_no_twin(const Folder& folder, const cluster::Address& self) {
  try {
    const Contact contact(folder, std::chrono::milliseconds(500));
    if (contact.ask(self, AskOverview{}).name != self.name) return;
  } catch (const Error&) {
    return;
  }
  throw CopiedFolder(
      fmt::format("{} is running at {}, so {} is a copy of its folder. To move that member, empty "
                  "the copy and run `strake cluster replace`",
                  self.name, self.for_clients, folder.path().string()));
}

}  // namespace

void serve_member(const ServeOptions& options, const Folder& folder, Descriptor turn,
                  std::size_t file_limit) {
  MemberFile::require_active(folder.directory());
  const MemberFile file = MemberFile::read(folder.directory());
  std::unique_ptr<PrivateFile> announcement;  // Its end tells commands that the disk is free.
  PosixDisk real_disk(folder.directory());
  WatchedDisk disk(real_disk);
  folder.directory().force_path();
  require_no_twin(folder, file.self);
  etcd::require_installed();

  net::asio::io_context context{1};
  const net::Address address = port_of(file.self, Port::clients);
  auto acceptor = listen_on(context, options.listen.value_or(listening_for(address)), "--listen");
  announcement = folder.announce(address);
  turn = Descriptor();

  const auto stop = [&] {
    options.on_stopping(nullptr);
    context.stop();
  };
  Alarm alarm(stop);
  const auto archive = std::make_shared<ArchiveChoice>(
      options.archive, folder, file.membership.history, accounts_if_any(folder));
  const ArchiveWatch watch(archive, folder, file.membership.history, alarm);
  alarm.rethrow_if_sounded();
  Workers workers(worker_count(), alarm);
  Routing routing({});
  const std::size_t capacity = connections_within(file_limit);
  Listener listener(context, std::move(acceptor), folder, capacity, routing,
                    Listener::HangUps::expected);
  AnchorKeeper anchor(folder, address);
  const MemberResources resources{
      options, folder, disk, workers, alarm, anchor, lineage_of(folder.directory()), archive};
  MemberHost member(resources, file, routing, listener, stop);
  const AnchorKeeper::Running anchoring(anchor, [&member] { return member.position_to_anchor(); });
  {
    const Monitor monitor(options.metrics, [&] { return member.status_json(); });
    spdlog::info("metrics on http://{}/metrics", monitor.address().to_string());
    const StopSignals signals([&] {
      member.hand_over();
      stop();
    });
    member.start(monitor.address().to_string());  // Only now, since this takes the first start.
    spdlog::info("ready on {} as {}, with room for {} connections", address.to_string(),
                 file.self.name, capacity);
    alarm.guard([&context] { context.run(); });
  }
  try {
    alarm.rethrow_if_sounded();
  } catch (const std::exception& error) {
    options.on_stopping(&error);
  }
  spdlog::info("stopping");
  member.stop();
  alarm.rethrow_if_sounded();
  member.finish();
}

}  // namespace strake::server
