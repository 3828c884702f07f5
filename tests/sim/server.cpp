#include "sim/server.hpp"

#include "base/check.hpp"

namespace strake::sim {

Server::Server(Scheduler& scheduler, ServerOptions settings, std::int64_t drift_ppm)
    : options(std::move(settings)),
      scheduler_(scheduler),
      machine_(scheduler, "server", drift_ppm) {
  create_database();
}

void Server::create_database() {
  replace_disk(std::make_unique<SimDisk>(scheduler_.dice().next()));
  Store::create(*disk_, ++histories_, options.store);
}

void Server::replace_disk(std::unique_ptr<SimDisk> disk) {
  check(!process_, "a disk is replaced while the server is stopped");
  disk_ = std::move(disk);
  disk_->before = [this](const auto& operation) { return on_disk_operation(operation); };
}

bool Server::on_disk_operation(const SimDisk::Operation& operation) {
  if (!process_) return false;
  if (running()) scheduler_.sleep(scheduler_.dice().scale(10us, slowest_disk_operation));
  const auto hook = before_disk;
  const bool fails = running() && hook && hook(operation);
  if (!running()) throw Killed{};
  if (fails) scheduler_.trace("server fails an operation on {}", operation.name);
  return fails;
}

void Server::start() {
  check(!running(), "one server runs at a time");
  clear_up();
  process_ = std::make_shared<ServerProcess>(
      scheduler_, machine_, options, [this](ServerProcess::Exit exit, const std::string& reason) {
        if (exit != ServerProcess::Exit::killed) exits.emplace_back(exit, reason);
        if (power_lost_) return;
        process_->each_connection(
            [](Connection& it) { it.send(to_client, {Packet::Kind::close}); });
      });
  process_->start(*disk_);
}

void Server::crash(Crash how) {
  power_lost_ = power_lost_ || how == Crash::power_loss;
  if (process_) process_->end(ServerProcess::Exit::killed, power_lost_ ? "power loss" : "killed");
}

void Server::stop(Crash how) {
  crash(how);
  clear_up();
}

void Server::clear_up() {
  if (process_) {
    machine_.resume();
    check(scheduler_.wait_until([&] { return !process_->has_threads(); }, 1h), "threads end");
    std::exchange(process_, nullptr)->bury();
  }
  const Crash how = std::exchange(power_lost_, false) ? Crash::power_loss : Crash::kill;
  if (how == Crash::power_loss) disk_->crash();
  if (after_stop) after_stop(how);
}

void Server::accept(Connection& connection, const Packet& packet) {
  if (serving() && packet.kind == Packet::Kind::open) return process_->accept(connection);
  connection.receivers[to_server] = nullptr;
  connection.send(to_client, {Packet::Kind::close});
}

}  // namespace strake::sim
