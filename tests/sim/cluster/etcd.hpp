#pragma once
#include <map>
#include <set>

#include "cluster/register.hpp"
#include "sim/scheduler.hpp"

namespace strake::sim {

// Stands in for every etcd cluster that the members found. One works while most of its seats have a
// running voter that is not cut off. Requests and answers take time, and may be held up or lost.
class Etcd {
 public:
  // `blocked` is as `cut`, but that the member can still ask others to swap for it.
  enum class Path : std::uint8_t { open, holds_swaps, loses_swaps, cut, loses_answers, blocked };

  // One process's voter, through which it reaches the register.
  class Client final : public cluster::Register {
   public:
    struct Listener {
      std::function<void(const cluster::Voter&)> on_voter;
      std::function<void(const cluster::Founding&, const cluster::Registered&)> on_register;
    };
    Client(Etcd& etcd, cluster::Name name, Listener listener)
        : etcd_(etcd), name_(std::move(name)), listener_(std::move(listener)) {}

    void found(const cluster::Founding& founding,
               const std::vector<cluster::Address>& seats) override;
    void join(const cluster::Founding& founding) override;
    void leave() override { begin({}); }
    void read() override { ask(nullptr); }
    void compare_and_swap(cluster::Revision expected, const cluster::Configuration& next) override;

    // The voter alone dies, and tries to join again.
    void crash() { join(voter_.founding); }
    // Its process has ended.
    void end();

    std::vector<cluster::Address> members;

   private:
    void begin(const cluster::Founding& founding);
    // Unless the voter has ended by then.
    void later(Action step);
    void try_to_join(bool seat_removed);
    void take_seat();
    void ask(Action change);

    Etcd& etcd_;
    const cluster::Name name_;
    Listener listener_;
    cluster::Voter voter_;
    std::shared_ptr<void> alive_ = std::make_shared<bool>();  // Of this voter. Null after end().
  };

  explicit Etcd(Scheduler& scheduler) : scheduler_(scheduler) {}

  // The last that was written, in any founding.
  [[nodiscard]] const cluster::Configuration& configuration() const { return newest_; }
  // Reads give the old value while swaps are held. They stay held until release().
  void set_path(const cluster::Name& from, Path path);
  void release();
  // Whether that member's swaps are to be kept from the register, through any voter.
  [[nodiscard]] bool bars_swaps_of(const cluster::Name& name) {
    return paths_[name] >= Path::holds_swaps && paths_[name] <= Path::cut;
  }
  [[nodiscard]] std::size_t held() const { return held_.size(); }
  // Every etcd that has been founded so far refuses writes, as under an alarm. Voters say so
  // only once it is `noticed`.
  void raise_alarm(bool noticed);

  Duration most_delay = 1ms;       // Each way.
  Duration slowest_voter = 100ms;  // For each step of a voter's start.

 private:
  struct Instance {
    std::set<cluster::Name> seats;
    std::set<cluster::Name> running;
    cluster::Registered value;
    bool alarmed = false;
    bool alarm_noticed = false;
  };

  [[nodiscard]] bool is_cut_off(const cluster::Name& name) {
    return paths_[name] == Path::cut || paths_[name] == Path::blocked;
  }
  [[nodiscard]] bool has_quorum(const Instance& instance);
  [[nodiscard]] Duration delay() { return scheduler_.dice().scale(100us, most_delay); }

  Scheduler& scheduler_;
  std::map<std::uint64_t, Instance> instances_;  // By token.
  cluster::Configuration newest_;
  std::map<cluster::Name, Path> paths_;
  std::vector<Action> held_;
};

}  // namespace strake::sim
