#pragma once
#include <boost/asio/post.hpp>

#include "base/alarm.hpp"
#include "cluster/member.hpp"
#include "etcd/register.hpp"
#include "folder/membership.hpp"
#include "runtime/cluster/links.hpp"
#include "runtime/cluster/member_port.hpp"
#include "runtime/job_pool.hpp"
#include "runtime/vitals.hpp"

namespace strake::server {

// Runs a cluster::Member, its links and its commands on one thread, which never waits for the disk
// or for a client. A subclass sees to the store and the clients.
class MemberLoop : public cluster::Host {
 public:
  using Event = std::function<void(cluster::Member& member, Time now)>;

  // Throws CannotListen.
  MemberLoop(const Folder& folder, const Membership& membership, Disk& disk, etcd::Gateway& gateway,
             Vitals& vitals, Alarm& alarm);

  // These are for any thread.
  void post(Event event);
  [[nodiscard]] bool may_serve() const { return member_->may_serve(LeaseClock::now()); }
  // As of its last heartbeat.
  [[nodiscard]] cluster::Status status() const;
  // If it is the primary and a standby can take over, waits briefly for that.
  void hand_over();

 protected:
  void start();
  // Returns once no event or job is running. The member lives until end().
  void stop();
  void end() { member_.reset(); }
  // On the loop's thread, whenever the other member that clients should go to changes.
  virtual void on_primary_elsewhere(const std::optional<cluster::Address>& primary) = 0;

 private:
  std::uint64_t random() override;
  void note(const std::string& event) override;
  void set_members(const std::vector<cluster::Address>& members) override;
  void send(const cluster::Name& to, const cluster::Message& message) override {
    links_.send(to, message);
  }
  void defer(std::function<void()> job, std::function<void(Time now)> done) override;

  void on_message(const cluster::Name& from, cluster::Message message);
  void on_command(Greeting greeting, std::function<void(const Answer&)> reply);
  void set_timer();
  void look_round(Time now);
  void log_obstacle(const cluster::Status& status, Time now);

  const Folder& folder_;
  const Membership membership_;  // As it was at the start.
  etcd::Gateway& gateway_;
  Vitals& vitals_;
  Alarm& alarm_;

  // The gateway's answers may outlive this object, so they share it.
  const std::shared_ptr<net::asio::io_context> context_ =
      std::make_shared<net::asio::io_context>(1);
  net::asio::steady_timer timer_{*context_};
  Time timer_due_ = never;
  Links links_;
  MemberPort port_;
  etcd::Register register_;
  std::optional<cluster::Member> member_;
  std::map<cluster::Name, Time> heard_;
  std::optional<cluster::Address> primary_elsewhere_;
  std::string logged_obstacle_;
  Time quiet_until_;  // About an obstacle.

  mutable std::mutex mutex_;  // Guards the status.
  cluster::Status status_;

  JobPool jobs_;
  JobPool desk_;
  std::jthread thread_;
};

}  // namespace strake::server
