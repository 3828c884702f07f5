#pragma once
#include "sim/client_socket.hpp"
#include "store/disk.hpp"
#include "store/log_driver.hpp"

namespace strake::sim {

struct ServerOptions {
  core::Settings core{.signing_key = "simulated"};
  StoreOptions store = StoreOptions::tiny();
  unsigned maintainers = 1;
  Duration maintenance_interval = 100ms;  // The longest rest after a step that found no work.
  Duration thread_latency = 10us;         // The longest that work waits to change threads.
  // The longest that a forced group waits to be indexed, and then for the core to hear of it.
  Duration index_lag = 1us;
  Duration core_lag = 1us;
  // How often, in percent, a connection has no room for more pages, and the core is busy.
  unsigned congestion = 0;
};

// Unwinds the threads of a process that has ended.
struct Killed {};

// One run of the server: the real service, log driver and store, with simulated threads and
// sockets.
class ServerProcess : public serving::Host,
                      private ClientSocket::Owner,
                      public LogDriver::Host,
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
  // The addresses of the last group that its driver forced. They are equal if there was none.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> last_group() const { return last_group_; }

  // Takes a connection's first packet.
  void accept(Connection& connection);
  // Calls `visit` on each open connection.
  void each_connection(const std::function<void(Connection&)>& visit) const;

  void flush() override;
  void set_timer(Time due) override;
  void defer(Action job, bool /*bulk*/) override { hand_over(std::move(job)); }
  void halt(const std::string& reason) override { end(Exit::halted, reason); }

  bool keeps_core_busy() override {
    return options_.congestion > 0 && scheduler_.dice().percent(options_.congestion);
  }
  Time now() override { return machine_.now(); }
  void wake_writer() override { flush(); }
  void wake_indexer() override;
  void publish(Forced forced) override;
  void send(const Buffer& group) override { forcing_bytes_ = group.size(); }
  void force_ends() override;

 protected:
  // A cluster's member opens its store as a standby, and serves it later or never.
  virtual void recover(Disk& disk);
  void run_store();
  void serve();

  std::optional<Store> store_;
  std::optional<LogDriver> driver_;

 private:
  serving::Service& service() override { return *service_; }
  void hand_over(Action body) override { later(latency(), std::move(body)); }

  void thread(Action body);
  void later(Duration delay, Action action);
  void rest(Duration span);
  [[nodiscard]] Duration latency(Duration lag = {}) {
    return scheduler_.dice().scale(1us, std::max(options_.thread_latency, lag));
  }

  void write_log();
  void maintain(Duration& last_step);
  void tell_of_forces();

  Scheduler& scheduler_;
  Machine& machine_;
  ServerOptions options_;
  OnExit on_exit_;
  std::optional<serving::Service> service_;
  std::vector<std::shared_ptr<ClientSocket>> sockets_;  // Closed ones too.
  std::deque<std::pair<Duration, Forced>> forced_;      // With the true time at which each is told.
  std::vector<Duration> last_steps_ = std::vector<Duration>(options_.maintainers);
  Signal flush_signal_;
  bool flush_wanted_ = false;
  std::uint64_t forcing_bytes_ = 0;
  std::pair<std::uint64_t, std::uint64_t> last_group_;
  Time timer_ = never;
  unsigned threads_ = 0;
  bool ended_ = false;
};

}  // namespace strake::sim
