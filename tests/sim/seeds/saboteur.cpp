#include "sim/seeds/saboteur.hpp"

namespace strake::sim {
namespace {

constexpr Duration longest_run = 60s;

bool strikes(std::uint64_t& countdown) {
  if (countdown == 0) return false;
  return --countdown == 0;
}
Crash any_crash(Dice& dice) { return dice.percent(70) ? Crash::power_loss : Crash::kill; }

}  // namespace

void Saboteur::run() {
  Scheduler& scheduler = world_.scheduler();
  Server& server = world_.server();
  server.before_disk = [this](const auto& operation) { return before_disk(operation); };
  const Duration end = scheduler.now() + longest_run;
  while (crew_.has_work() && scheduler.now() < end) {
    const Duration gap = dice_.scale(plan_.fault_interval / 30, plan_.fault_interval);
    scheduler.wait_until([&] { return !server.running(); }, gap);
    restart_if_down();
    if (!plan_.faults.empty()) inflict(dice_.pick(plan_.faults));
  }
  crash_in_ = fail_in_ = 0;
  scheduler.wait_until([&] { return unmended_ == 0; }, 1h);
  server.before_disk = nullptr;
  scheduler.wait_until([&] { return server.serving() || !server.running(); }, 1h);
  restart_if_down();
  scheduler.trace("the faults are over");
}

void Saboteur::inflict(Fault fault) {
  Workstation& station = *dice_.pick(crew_.living());
  switch (fault) {
    case Fault::delay: return delay(station.route);
    case Fault::cut: return cut(station.route);
    case Fault::freeze_client:
      station.machine.pause();
      return for_a_while([&] { station.machine.resume(); });
    case Fault::kill_client:
      if (dice_.percent(70)) return;
      crew_.kill(station);
      return crew_.hire();
    case Fault::freeze_server: return freeze_server();
    case Fault::crash_server: return crash_server();
    case Fault::stall_disk:
      if (disk_stalled_until_ > world_.scheduler().now()) return;
      disk_stalled_until_ = world_.scheduler().now() + any_span();
      world_.scheduler().trace("the disk stalls");
      ++unmended_;
      return world_.scheduler().post(disk_stalled_until_ - world_.scheduler().now(),
                                     [this] { --unmended_; });
    case Fault::fail_disk:
      if (dice_.percent(40)) fail_in_ = dice_.scale(1, 30);
      return;
    case Fault::fail_page_reads:
      if (dice_.percent(70)) return;
      world_.scheduler().trace("reads of pages fail");
      ++read_faults_;
      return for_a_while([this] { --read_faults_; });
    case Fault::fill_disk: return fill_disk();
  }
}

// Most faults last about as long as a patience or a read lease, and a few outlast a session.
Duration Saboteur::any_span() {
  return dice_.percent(40) ? dice_.scale(plan_.server.core.read_lease / 2, plan_.longest_fault)
                           : dice_.scale(5ms, plan_.longest_fault);
}

void Saboteur::for_a_while(Action mend) {
  ++unmended_;
  world_.scheduler().post(any_span(), [this, mend = std::move(mend)] {
    mend();
    --unmended_;
  });
}

void Saboteur::delay(Route& route) {
  const std::uint64_t ways = dice_.between(1, 3);
  for (const Direction direction : {to_server, to_client}) {
    if ((ways >> direction & 1) == 0) continue;
    route.pass(direction, dice_.below(3));
    for_a_while([&route, direction] { route.release(direction); });
  }
}

void Saboteur::cut(Route& route) {
  Connection* connection = route.connection();
  const std::uint64_t ways = connection == nullptr ? 0 : dice_.between(1, 3);
  for (const Direction direction : {to_server, to_client}) {
    if ((ways >> direction & 1) != 0) connection->sever(direction, dice_.percent(80));
  }
}

void Saboteur::freeze_server() {
  if (server_frozen_ || dice_.percent(50)) return;
  server_frozen_ = true;
  crew_.end_silences();
  world_.server().machine().pause();
  for_a_while([this] {
    server_frozen_ = false;
    crew_.forget_silences();
    world_.server().machine().resume();
  });
}

void Saboteur::crash_server() {
  if (dice_.percent(50)) return;
  if (dice_.percent(30)) return world_.server().crash(any_crash(dice_));
  crash_in_ = dice_.scale(1, 30);
}

void Saboteur::fill_disk() {
  SimDisk& disk = world_.server().disk();
  constexpr std::array folders{"", "", "", "log", "pages", "state"};
  const std::string folder = folders.at(dice_.below(folders.size()));
  world_.scheduler().trace("the disk of /{} fills", folder);
  disk.set_capacity(
      disk.used_bytes(folder) + (dice_.percent(50) ? 0 : dice_.scale(1, 256 * limits::kib)),
      folder);
  for_a_while([&, folder] {
    world_.scheduler().trace("the disk of /{} has room", folder);
    disk.set_capacity(std::uint64_t{1} << 40, folder);
  });
  if (server_frozen_ || dice_.percent(95)) return;
  // Restarts follow each other so closely that the cleaner frees no log between them.
  Server& server = world_.server();
  for (int restarts = 0; restarts < 20; ++restarts) {
    server.stop(Crash::kill);
    server.start();
    world_.scheduler().wait_until([&] { return server.serving() || !server.running(); }, 1h);
  }
}

bool Saboteur::before_disk(const SimDisk::Operation& operation) {
  Scheduler& scheduler = world_.scheduler();
  if (disk_stalled_until_ > scheduler.now()) scheduler.sleep(disk_stalled_until_ - scheduler.now());
  if (operation.kind == SimDisk::Operation::Kind::resize && operation.name == "pages/images" &&
      std::exchange(stall_resize_, false)) {
    ++unmended_;
    scheduler.sleep(dice_.scale(200ms, 3s));
    --unmended_;
  }
  if (plan_.has_quarry && operation.name.starts_with("state/journal") && dice_.percent(30)) {
    scheduler.sleep(dice_.scale(10ms, 200ms));
  }
  if (strikes(crash_in_)) world_.server().crash(any_crash(dice_));
  if (operation.kind != SimDisk::Operation::Kind::read || operation.name != "pages/images") {
    return strikes(fail_in_);
  }
  if (read_faults_ > 0) return failed_page_reads_ = true;
  // Single failures of a read and of its retry are a spell too. A batch is first read one by one.
  const bool fails = strikes(fail_in_);
  if (!fails) {
    for (const File::Read& read : operation.reads) last_failed_.erase(read.offset);
  } else if (operation.reads.size() == 1) {
    failed_page_reads_ |= !last_failed_.insert(operation.reads.front().offset).second;
  }
  return fails;
}

void Saboteur::restart_if_down() {
  Server& server = world_.server();
  if (server.running()) return;
  last_failed_.clear();
  // The power may also fail after the process has.
  server.stop(dice_.percent(30) ? Crash::power_loss : Crash::kill);
  world_.scheduler().sleep(dice_.scale(100us, 1s));
  if (dice_.percent(20)) {  // As if much had just been erased, so that the page file shrinks.
    const auto pages = server.disk().open("pages/images");
    std::ignore =
        pages->reserve(pages->size() + dice_.between(8, 24) * server.options.store.slab_bytes);
    stall_resize_ = true;
  }
  if (dice_.percent(25)) crash_in_ = dice_.scale(1, 60);
  server.start();
}

}  // namespace strake::sim
