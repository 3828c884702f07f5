#pragma once
#include <ranges>

#include <gmock/gmock.h>

#include "rules/actor.hpp"
#include "sim/cluster/cluster.hpp"

namespace strake::sim {

// A cluster in which `a` serves and all three are in sync, with two objects that hold "0". Between
// equals, `c` takes over before `b`. A test fails if the referee has seen a breach by its end.
// Set STRAKE_TRACE to see every event.
class ClusterStage : public testing::Test {
 public:
  ~ClusterStage() override;

 protected:
  using Fate = Wires::Fate;
  using Path = Etcd::Path;
  using Names = cluster::Names;
  using Trouble = cluster::Trouble;

  explicit ClusterStage(ServerOptions options = {});
  static ServerOptions holding_little_log() {
    ServerOptions options;
    options.store.held_log_bytes = 256 * limits::kib;
    return options;
  }

  void pass(Duration span) { scheduler.sleep(span); }
  bool soon(const std::function<bool()>& holds, Duration limit = 5s) {
    return scheduler.wait_until(holds, limit);
  }
  [[nodiscard]] static bool serves(const Node& node) {
    return node.role() == cluster::Role::primary;
  }
  [[nodiscard]] auto members() { return cluster.nodes | std::views::take(cluster::full_cluster); }
  [[nodiscard]] std::uint64_t founding() const { return etcd.configuration().term.founding; }
  [[nodiscard]] bool anyone_serves() { return std::ranges::any_of(cluster.nodes, serves); }
  [[nodiscard]] const Names& in_sync() const { return etcd.configuration().in_sync; }
  [[nodiscard]] std::uint64_t term() const { return etcd.configuration().term.number; }
  [[nodiscard]] static LogProgress log_of(const Node& node) {
    return node.store()->replica().log().progress();
  }
  // What `observer` says is wrong with `member`.
  [[nodiscard]] static Trouble trouble(Node& observer, const Node& member);
  [[nodiscard]] static std::ptrdiff_t notes(const Node& node, const std::string& words);

  void cut(const Node& from, const Node& to) { wires.set(from.name, to.name, Fate::lose); }
  void cut_register(const Node& node) { etcd.set_path(node.name, Path::cut); }
  // Its voter still counts, but it can win no term and change no set.
  void lose_swaps(const Node& node) { etcd.set_path(node.name, Path::loses_swaps); }
  void mend_register(const Node& node) { etcd.set_path(node.name, Path::open); }
  // From the other members, but its voter still counts.
  void silence(const Node& node);
  // From the other members and the register, but not from clients.
  void isolate(const Node& node);
  // Decides the fate of each message of one type that `from` sends to `to`.
  template <class Type>
  void intercept(const Node& from, const Node& to, std::function<Fate(const Type&)> decide) {
    wires.filter = [&from, &to, decide, earlier = wires.filter](
                       const auto& sender, const auto& receiver, const cluster::Message& message) {
      const Type* typed = std::get_if<Type>(&message);
      if (typed != nullptr && sender == from.name && receiver == to.name) return decide(*typed);
      return earlier ? earlier(sender, receiver, message) : Fate::pass;
    };
  }
  // Mends the network, the register and every disk, and lets all that was held go on.
  void heal();
  // Then starts what is stopped, and expects all three to come to the same pages.
  void expect_recovery();

  // Holds up the operations that `which` picks, or else all.
  void stall_disk(Node& node, std::function<bool(const SimDisk::Operation&)> which = {});
  void resume_disk(Node& node);
  // How often it has begun to take a copy of the database, since the one by which it joined.
  [[nodiscard]] std::ptrdiff_t copies(const Node& node) const {
    return notes(node, "taking a copy") - (&node == &a ? 0 : 1);
  }
  void stop_all() {
    for (Node& node : members()) node.stop(Crash::power_loss);
  }
  static void restart(Node& node);
  static void restart_on(Node& node, DiskImage image);
  // Stops it, and waits until it is out of the in-sync set.
  void drop(Node& node);

  // A new client, which reaches only `node` if one is given.
  Actor& client(const Node* node = nullptr);
  // Likewise, and it prefers a standby. `kind` begins its name, which decides its account.
  Actor& reader(const Node* node = nullptr, const std::string& kind = "reader");
  // One that keeps its read lease fresh for as long as `node` will renew it.
  void keep_reading_from(const Node& node);
  // Each by a client that then leaves.
  void write(ObjectId id, std::string_view text) { Actor(world, "writer").write({id}, text); }
  [[nodiscard]] std::string truth(ObjectId id) { return Actor(world, "newcomer").read(id); }

  World world;
  Scheduler& scheduler = world.scheduler();
  Cluster cluster;
  Wires& wires = cluster.wires;
  Etcd& etcd = cluster.etcd;
  Node& a = cluster.nodes[0];
  Node& b = cluster.nodes[1];
  Node& c = cluster.nodes[2];
  ObjectId p{};
  ObjectId q{};

 private:
  Signal disk_resumed_{scheduler};
  std::map<std::string, const Node*> pinned_;
  std::deque<Actor> clients_;
  bool ending_ = false;
};

}  // namespace strake::sim
