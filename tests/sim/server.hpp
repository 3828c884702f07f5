#pragma once
#include "sim/server_process.hpp"
#include "support/sim_disk.hpp"

namespace strake::sim {

enum class Crash : std::uint8_t {
  kill,        // Connections close, and unforced writes stay in the system's cache.
  power_loss,  // Connections fall silent, and unforced writes are lost, torn or reordered.
};

// The server's machine: a disk, and one process after another.
class Server {
 public:
  // Creates an empty database.
  Server(Scheduler& scheduler, ServerOptions settings, std::int64_t drift_ppm);

  [[nodiscard]] Machine& machine() { return machine_; }
  [[nodiscard]] SimDisk& disk() { return *disk_; }
  [[nodiscard]] bool running() const { return process_ && !process_->ended(); }
  [[nodiscard]] bool serving() const { return process_ && process_->serving(); }
  [[nodiscard]] bool maintained_since(Duration time) const {
    return serving() && process_->maintained_since(time);
  }
  [[nodiscard]] ServerProcess& process() { return *process_; }
  [[nodiscard]] Store& store() { return process_->store(); }
  std::uint64_t take_longest_turn() { return process_->take_longest_turn(); }
  void change_accounts(AccountRecord record, std::function<void(Admission)> done) {
    process_->change_accounts(std::move(record), std::move(done));
  }

  // Waits for the last process's threads to end, but not for recovery.
  void start();
  // Does not wait, so it can strike in the middle of a disk operation.
  void crash(Crash how);
  // Crashes, and waits until the disk is as the next start would find it.
  void stop(Crash how);
  // For both, the server must be stopped.
  void create_database();
  void replace_disk(std::unique_ptr<SimDisk> disk);
  void accept(Connection& connection, const Packet& packet);
  // Takes the time of one, and says whether it fails. Throws Killed.
  bool on_disk_operation(const SimDisk::Operation& operation);

  ServerOptions options;  // For the next start.
  Duration slowest_disk_operation = 50us;
  // Runs before each disk operation, on its thread. It may wait or crash; true fails the operation.
  std::function<bool(const SimDisk::Operation&)> before_disk;
  // Runs once a process has gone, and the disk is as the next start would find it.
  std::function<void(Crash)> after_stop;
  // Why processes ended, other than by crash().
  std::vector<std::pair<ServerProcess::Exit, std::string>> exits;

 private:
  void clear_up();

  Scheduler& scheduler_;
  Machine machine_;
  std::unique_ptr<SimDisk> disk_;
  std::shared_ptr<ServerProcess> process_;
  std::uint64_t histories_ = 0;
  bool power_lost_ = false;
};

}  // namespace strake::sim
