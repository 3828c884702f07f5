#pragma once
#include <ranges>

#include "sim/cluster/cluster.hpp"
#include "sim/seeds/crew.hpp"

namespace strake::sim {

enum class ClusterFault : std::uint8_t {
  cut_wire,   // One way or both, between two members. Messages are lost, or held.
  isolate,    // One member from both others, one way or both, and perhaps from the register.
  lose_some,  // A share of all messages between members.
  upset_register,
  freeze,
  crash,
  crash_all,
  old_disk,  // Of these two, only one disk at a time is bad.
  empty_disk,
  rot,  // Of any file. It counts as a bad disk.
  crash_voter,
  raise_alarm,
  vouch,  // Truthfully.
  stall_disk,
  slow_disk,
  fill_disk,
  fail_disk,
  switch_over,
  delay_client,
};

// Inflicts faults on a cluster while the crew has work, and then mends them all.
class ClusterSaboteur {
 public:
  ClusterSaboteur(Cluster& cluster, Crew& crew, const Plan& plan);
  void run();
  // Until all three are formed, a fault may leave the cluster in need of an operator.
  void help_if_growing();
  [[nodiscard]] bool may_have_cut_trail() const { return may_have_cut_trail_; }

 private:
  // What is wrong with one machine.
  struct Ailments {
    Duration disk_stalled_until{};
    std::uint64_t crash_in = 0;  // Disk operations, or zero.
    std::uint64_t fail_in = 0;
    std::optional<Duration> restart_at;
    std::optional<DiskImage> old_disk;
  };

  void inflict(ClusterFault fault);
  [[nodiscard]] Node& any_node();
  [[nodiscard]] Duration any_span();
  [[nodiscard]] Crash any_crash();
  void cut(const Node& one, const Node& other, std::uint64_t ways, Duration span);
  void isolate(const Node& node, std::uint64_t ways, Duration span);
  void maybe_cut_power();
  void upset_client(const Node& node, Duration span);
  void upset_register(const Node& node, Duration span);
  void after(Duration span, Action mend);
  [[nodiscard]] bool may_spoil_disk(const Node& node);
  void rot(Node& node);
  void vouch();
  void swap_disk(Node& node, bool empty);
  bool before_disk(Node& node);
  void restart_those_due(bool all);

  Cluster& cluster_;
  Scheduler& scheduler_ = cluster_.scheduler;
  Dice& dice_ = scheduler_.dice();
  const std::ranges::take_view<std::ranges::ref_view<std::deque<Node>>> members_{
      cluster_.nodes, cluster::full_cluster};
  Crew& crew_;
  const Plan& plan_;
  std::vector<ClusterFault> faults_;
  std::map<cluster::Name, Ailments> ailments_;
  bool promised_ = false;         // That any one machine may be lost.
  const Node* rotten_ = nullptr;  // Its pages may be damaged, though it has caught up.
  unsigned unmended_ = 0;
  bool may_have_cut_trail_ = false;
};

}  // namespace strake::sim
