#pragma once
#include <condition_variable>
#include <thread>

#include "base/mutex.hpp"
#include "cluster/register.hpp"
#include "etcd/home.hpp"
#include "etcd/seats.hpp"
#include "etcd/switchboard.hpp"

namespace strake::etcd {

// The real cluster::Register. On a thread of its own, it runs this member's voter as a child
// process, as the member last ordered. Thread-safe.
//
// Each founding has its own authority for certificates, so no request or voter can reach the etcd
// of another.
class Keeper final : public cluster::Register {
 public:
  // Called on any thread, until the keeper is destroyed.
  struct Events {
    std::function<void(const cluster::Voter&)> on_voter;
    std::function<void(const cluster::Founding&, const cluster::Registered&)> on_register;
  };

  // Throws std::runtime_error if it cannot make etcd's folder.
  Keeper(const Directory& database, cluster::Address self, std::string cluster_secret,
         Events events);
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;
  ~Keeper() override;

  void set_members(std::vector<cluster::Address> members);

  void found(const cluster::Founding& founding,
             const std::vector<cluster::Address>& seats) override {
    give({founding, seats});
  }
  void join(const cluster::Founding& founding) override { give({founding}); }
  void leave() override { give({}); }
  void read() override;
  void compare_and_swap(cluster::Revision expected, const cluster::Configuration& next) override;

 private:
  struct Order {
    cluster::Founding founding;
    std::vector<cluster::Address> first_seats;  // Empty unless it is to found.
    std::stop_source replaced;
  };
  class Run;

  void give(Order order);
  // Needs the mutex.
  void post(const Request& request) STRAKE_REQUIRES(mutex_);
  [[nodiscard]] std::optional<net::Address> find_voter(std::string_view alias);
  void work();

  const cluster::Address self_;
  const std::string cluster_secret_;
  const Events events_;
  Home home_;

  Mutex mutex_;
  std::vector<cluster::Address> members_ STRAKE_GUARDED_BY(mutex_);
  Order order_ STRAKE_GUARDED_BY(mutex_);
  // Leads to the voter of that order, while it has a seat.
  Gateway* seated_ STRAKE_GUARDED_BY(mutex_) = nullptr;

  Switchboard switchboard_{std::bind_front(&Keeper::find_voter, this)};
  std::condition_variable_any resting_;
  std::jthread thread_;
};

}  // namespace strake::etcd
