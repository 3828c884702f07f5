#pragma once
#include <map>

#include "cluster/register.hpp"
#include "sim/scheduler.hpp"

namespace strake::sim {

// Stands in for etcd. Requests and answers take time, and may be held up or lost.
class SimRegister {
 public:
  using Answer = std::function<void(const cluster::Registered&)>;
  enum class Path : std::uint8_t { open, holds_requests, loses_requests, loses_answers };

  explicit SimRegister(Scheduler& scheduler) : scheduler_(scheduler) {}

  [[nodiscard]] const cluster::Configuration& configuration() const { return value_.configuration; }
  // As an operator's command does.
  void write(cluster::Configuration next);

  void read(const cluster::Name& from, Answer answer);
  void compare_and_swap(const cluster::Name& from, cluster::Revision expected,
                        cluster::Configuration next, Answer answer);

  // It holds only swaps, so that reads meanwhile give the old value. They stay held until
  // release().
  void set_path(const cluster::Name& from, Path path);
  void release();
  [[nodiscard]] std::size_t held() const { return held_.size(); }

  Duration most_delay = 1ms;  // Each way.

 private:
  void ask(const cluster::Name& from, Action change, Answer answer);
  [[nodiscard]] Duration delay() { return scheduler_.dice().scale(100us, most_delay); }

  Scheduler& scheduler_;
  cluster::Registered value_;
  std::map<cluster::Name, Path> paths_;
  std::vector<Action> held_;
};

}  // namespace strake::sim
