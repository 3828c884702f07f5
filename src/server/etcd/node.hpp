#pragma once
#include "etcd/gateway.hpp"
#include "etcd/program.hpp"
#include "folder/membership.hpp"

namespace strake::etcd {

// The member of etcd that goes with one member of the cluster: its folder, its certificates, and
// how it is run. Calls throw Error.
class Node {
 public:
  Node(std::filesystem::path folder, cluster::Address member, std::string cluster_secret);
  // The one that `strake serve` runs, which is kept in the server's own folder.
  [[nodiscard]] static Node inside(const Folder& folder, const Membership& membership);

  [[nodiscard]] bool has_data() const;
  // To this member alone.
  [[nodiscard]] Gateway gateway() const;
  [[nodiscard]] std::filesystem::path log() const { return folder_ / "etcd.log"; }

  // Discards its data, and makes it the only member of a new etcd whose register holds `first`.
  void found(const cluster::Configuration& first) const;
  // Each of these gives the program to run next. This one needs data.
  [[nodiscard]] Program resume() const;
  // Has the running members forget this one, and any that the register no longer lists. Then
  // discards its data, and adds it as a learner, whose absence cannot stop the others. Throws
  // NotFound if the register does not list it.
  [[nodiscard]] Program enrol(Gateway& others) const;
  // Sees that it has a vote which no crash can undo. Throws Unavailable if it cannot have one yet.
  void promote(Gateway& all) const;

 private:
  [[nodiscard]] std::filesystem::path data() const { return folder_ / "data"; }
  [[nodiscard]] net::Address own_address() const;
  [[nodiscard]] Program program(const std::string& peers, const char* state) const;

  std::filesystem::path folder_;
  cluster::Address member_;
  std::string secret_;
};

}  // namespace strake::etcd
