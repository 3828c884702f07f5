#pragma once
#include <map>

#include "core/core.hpp"
#include "sim/network.hpp"
#include "store/disk.hpp"
#include "store/log_driver.hpp"

namespace strake::sim {

struct ServerOptions {
  core::Settings core{.signing_key = "simulated"};
  StoreOptions store = StoreOptions::tiny();
  unsigned maintainers = 1;
  unsigned readers = 0;                   // For commits. If there are none, the maintainers read.
  Duration maintenance_interval = 100ms;  // The longest rest after a step that found no work.
  Duration thread_latency = 10us;         // The longest that work waits to change threads.
  Duration longest_indexing = 10us;  // From a force to its indexing, and from that to the core.
};

// Unwinds the threads of a process that has ended.
struct Killed {};

// One run of the server: the real core and store, with simulated threads and sockets.
class ServerProcess final : public core::Host,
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

  [[nodiscard]] bool serving() const { return core_ && !ended_; }
  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] bool has_threads() const { return threads_ > 0; }
  // Whether every maintainer has finished a step that it began at true time `time` or later.
  [[nodiscard]] bool maintained_since(Duration time) const;
  [[nodiscard]] Store& store() { return *store_; }
  // The most steps that the core has taken for one event, since the last call.
  std::uint64_t take_longest_turn() { return std::exchange(longest_turn_, 0); }

  void change_accounts(AccountRecord record, std::function<void(Admission)> done);
  // Takes a connection's first packet.
  void accept(Connection& connection);
  // Calls `visit` on each open connection.
  void each_connection(const std::function<void(Connection&)>& visit) const;

  void send(core::ConnectionId id, core::Outgoing&& outgoing) override;
  void close(core::ConnectionId id) override;
  void flush() override;
  void halt(const std::string& reason) override { end(Exit::halted, reason); }

 private:
  struct Socket {
    Connection* connection = nullptr;
    std::deque<core::Outgoing> queue;
    bool greeted = false;
    bool sending = false;
    bool closing = false;
  };

  void thread(Action body);
  void later(Duration delay, Action action);
  void turn(const Action& of_core);
  void rest(Duration span);
  [[nodiscard]] Duration latency() { return scheduler_.dice().scale(1us, options_.thread_latency); }
  [[nodiscard]] Duration indexing_latency();

  void recover(Disk& disk);
  void write_log();
  void index();
  Time now() override { return machine_.now(); }
  void wake_indexer() override;
  void publish(Forced forced) override;
  void maintain(Duration& last_step);
  void read_for_commits();
  void receive(core::ConnectionId id, const Packet& packet);
  void take_frame(core::ConnectionId id, Socket& socket, Bytes frame);
  void start_sending(Socket& socket);
  void send_queue(Socket& socket);
  void arm_timer();

  Scheduler& scheduler_;
  Machine& machine_;
  ServerOptions options_;
  OnExit on_exit_;
  std::optional<Store> store_;
  std::optional<LogDriver> driver_;
  std::optional<core::Core> core_;
  std::map<core::ConnectionId, Socket> sockets_;  // Closed ones too.
  std::deque<Forced> forced_;
  std::vector<Duration> last_steps_ = std::vector<Duration>(options_.maintainers);
  Signal flush_signal_;
  bool flush_wanted_ = false;
  Signal index_signal_;
  bool index_wanted_ = false;
  Time timer_ = never;
  std::uint64_t longest_turn_ = 0;
  unsigned threads_ = 0;
  bool ended_ = false;
};

}  // namespace strake::sim
