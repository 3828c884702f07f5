#pragma once
#include "sim/cluster/member_process.hpp"
#include "sim/server.hpp"

namespace strake::sim {

class Cluster;

// A disk as a power cut would have left it.
struct DiskImage {
  std::unique_ptr<SimDisk> disk;
  cluster::Membership membership;
  Lineage lineage{};
};

// One machine of a cluster: a disk, at first empty, and one process after another.
class Node {
 public:
  Node(Cluster& owner, cluster::Name its_name, std::int64_t drift_ppm);

  [[nodiscard]] SimDisk& disk() { return *disk_; }
  [[nodiscard]] bool running() const { return process_ && !process_->ended(); }
  [[nodiscard]] MemberProcess& process() { return *process_; }
  [[nodiscard]] cluster::Role role() const;
  // Null unless it is open.
  [[nodiscard]] Store* store() const;

  // These are as in Server.
  void start();
  void crash(Crash how);
  void stop(Crash how);
  // Takes a client's new connection.
  void accept(Connection& connection);
  bool on_disk_operation(const SimDisk::Operation& operation);

  [[nodiscard]] DiskImage image() const;
  // For both, it must be stopped.
  void replace_disk(DiskImage image);
  // It keeps its name, as after `strake cluster join`.
  void empty_disk();

  // These wait for the member's thread.
  [[nodiscard]] cluster::Status status();
  [[nodiscard]] std::optional<std::string> switch_over(const cluster::Name& successor);
  [[nodiscard]] std::optional<std::string> vouch();
  void call(const MemberProcess::Call& event);

  Cluster& cluster;
  const cluster::Name name;
  Machine machine;
  Duration quickest_disk_operation = 10us;
  Duration slowest_disk_operation = 50us;
  std::function<bool(const SimDisk::Operation&)> before_disk;  // As in Server.
  cluster::Membership membership;                              // As on its disk.
  Lineage lineage;                                             // Likewise.
  std::string why_replaced;  // If a process has stopped for that reason, on this disk.
  bool sound = false;        // It has been trusted, with no doubt saved, since it got this disk.
  std::vector<std::string> notes;

 private:
  std::unique_ptr<SimDisk> disk_;
  std::shared_ptr<MemberProcess> process_;
  bool power_lost_ = false;  // Until the disk has been told.
  bool switched_off_ = false;
};

}  // namespace strake::sim
