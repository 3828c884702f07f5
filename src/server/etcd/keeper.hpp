#pragma once
#include <thread>

#include "etcd/node.hpp"

namespace strake::etcd {

// Keeps one member of etcd running while it lives, on a thread of its own. A member whose data is
// missing, old or unusable, or that hangs, joins afresh, provided that the others can do without
// it.
class Keeper {
 public:
  // With `may_be_old`, the node's folder is a copy. `on_vote` hears whether it runs and has a vote.
  Keeper(Node node, Gateway& gateway, bool may_be_old, std::function<void(bool)> on_vote);
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;
  ~Keeper() { stop_.request_stop(); }

 private:
  void keep(bool distrusted);
  [[nodiscard]] Program next_program(bool distrusted);
  // Until it ends or is given up. Says whether it was given up.
  [[nodiscard]] bool run(const Program& program);
  [[nodiscard]] bool others_answer();
  void complain(const std::string& problem);

  const Node node_;
  Gateway& gateway_;
  const std::function<void(bool)> on_vote_;
  std::string last_problem_;
  Duration patience_ = std::chrono::seconds(5);  // With a member that takes no part.
  std::stop_source stop_;
  std::jthread thread_;
};

}  // namespace strake::etcd
