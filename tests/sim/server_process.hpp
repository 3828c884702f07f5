#pragma once
#include <map>

#include "sim/client_socket.hpp"
#include "store/commit/log_driver.hpp"
#include "store/disk/disk.hpp"

namespace strake::sim {

class ServerProcess;

// Follows the log in one run of the server, as an archive does.
class Follower {
 public:
  virtual ~Follower() = default;
  // Both may wait. The first comes before anybody is served, and the second before each indexing.
  virtual void start() = 0;
  virtual void await(CommitNumber forced) = 0;
  // Waits until it has copied the last commits, and its threads have ended.
  virtual void leave() = 0;
  // Wakes its threads.
  virtual void on_end() = 0;
};

struct ServerOptions {
  core::Settings core{.signing_key = "simulated", .tls_key = std::string(64, '5')};
  StoreOptions store = StoreOptions::tiny();
  unsigned maintainers = 1;
  unsigned readers = 0;                   // For commits. If there are none, the maintainers read.
  Duration maintenance_interval = 100ms;  // The longest rest after a step that found no work.
  Duration thread_latency = 10us;         // The longest that work waits to change threads.
  Duration longest_indexing = 10us;  // From a force to its indexing, and from that to the core.
  // How often, in percent, a connection has no room for more pages, and the core is busy.
  unsigned congestion = 0;
  std::function<std::unique_ptr<Follower>(ServerProcess&)> follower;
  serving::Job::Turn turn_at_disk = serving::Job::at_once;
  // As in LockChecker, if it checks locks.
  std::function<void(std::uint64_t, const std::map<PageId, ObjectSet>&)> on_commit;
  // Is shown each message to a limited account.
  std::function<void(const ClientSocket::Limited&, const Store&, const protocol::ServerMessage&)>
      on_message_to_limited;
  bool checks_locks = false;  // After each event in the core. A breach halts the server.
};

// Unwinds the threads of a process that has ended.
struct Killed {};

// One run of the server: the real service, log driver and store, with simulated threads and
// sockets.
class ServerProcess : private serving::Host,
                      private ClientSocket::Owner,
                      private LogDriver::Host,
                      public std::enable_shared_from_this<ServerProcess> {
 public:
  enum class Exit : std::uint8_t { killed, disk_error, refused_to_start, halted };
  using OnExit = std::function<void(Exit, const std::string& reason)>;

  ServerProcess(Scheduler& scheduler, Machine& machine, ServerOptions options, OnExit on_exit);

  void start(Disk& disk);
  // Nothing more is sent or written. Its threads end when they next run.
  void end(Exit exit, const std::string& reason);
  // Once it has ended and its threads have too: frees the store, and with it the disk.
  void bury();

  [[nodiscard]] bool serving() const { return service_ && !ended_; }
  [[nodiscard]] bool ended() const override { return ended_; }
  [[nodiscard]] bool has_threads() const { return threads_ > 0; }
  // Whether every maintainer has finished a step that it began at true time `time` or later.
  [[nodiscard]] bool maintained_since(Duration time) const;
  [[nodiscard]] Store& store() { return *store_; }
  [[nodiscard]] Machine& machine() const { return machine_; }
  // The most steps that the service has taken for one event, since the last call.
  std::uint64_t take_longest_turn() { return std::exchange(longest_turn_, 0); }

  void change_accounts(AccountRecord record, std::function<void(Admission)> done);
  // Takes a connection's first packet.
  void accept(Connection& connection);
  // Calls `visit` on each open connection.
  void each_connection(const std::function<void(Connection&)>& visit) const;
  void thread(Action body);
  // For such a thread. Throws Killed.
  void rest(Duration span);

 protected:
  // Opens the store, and then calls the next two.
  virtual void recover(Disk& disk);
  void serve(bool on_standby = false);
  void run_store();
  void flush() override;
  // Both may wait. The second frees the service and the follower, once nothing uses them.
  void start_follower();
  void stop_service();
  // As accept(), for a connection that has been told that it is open.
  void adopt(Connection& connection);
  serving::Service& service() override { return *service_; }
  // Runs `body` on a thread of its own, unless the service has been stopped by then.
  void hand_over(Action body) override { later(latency(), std::move(body)); }

  std::optional<Store> store_;

 private:
  void wake() override;
  void publish(Forced forced) override;
  void await_followers(CommitNumber durable) override;
  void set_timer(Time due) override;
  void defer(serving::Job job) override;
  void halt(const std::string& reason) override { end(Exit::halted, reason); }
  bool keeps_core_busy() override {
    return options_.congestion > 0 && scheduler_.dice().percent(options_.congestion);
  }
  Time now() override { return machine_.now(); }
  const std::optional<protocol::Members>& members() override { return members_; }
  Checkers* checkers() override { return checkers_.get(); }
  Duration true_time() override { return scheduler_.now(); }
  void note_message(const ClientSocket::Limited& to,
                    const protocol::ServerMessage& message) override {
    if (options_.on_message_to_limited) options_.on_message_to_limited(to, *store_, message);
  }

  void free_service();
  void later(Duration delay, Action action);
  void turn(const Action& of_service) override;
  [[nodiscard]] Duration latency() { return scheduler_.dice().scale(1us, options_.thread_latency); }
  [[nodiscard]] Duration indexing_latency();

  void check_locks(const core::Parts& core, Time now);
  void move_log();
  void tell_of_forces();
  void maintain(Duration& last_step);
  void read_for_commits();

  Scheduler& scheduler_;
  Machine& machine_;
  ServerOptions options_;
  OnExit on_exit_;
  std::optional<protocol::Members> members_;
  std::shared_ptr<Follower> follower_;
  std::shared_ptr<Checkers> checkers_;
  std::optional<LogDriver> driver_;
  std::optional<serving::Service> service_;
  std::vector<std::shared_ptr<ClientSocket>> sockets_;  // Closed ones too.
  std::deque<std::pair<Duration, Forced>> forced_;      // With the true time at which each is told.
  std::vector<Duration> last_steps_ = std::vector<Duration>(options_.maintainers);
  Signal log_signal_;
  bool step_wanted_ = false;
  std::uint64_t run_id_ = 0;  // A single server's epoch.
  std::uint64_t longest_turn_ = 0;
  Time timer_ = never;
  unsigned threads_ = 0;
  unsigned service_threads_ = 0;
  unsigned stopped_services_ = 0;
  bool stopping_service_ = false;
  bool ended_ = false;
};

}  // namespace strake::sim
