#pragma once
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "base/alarm.hpp"
#include "base/containers.hpp"
#include "core/core.hpp"
#include "net/threads.hpp"
#include "runtime/events.hpp"
#include "runtime/signal.hpp"

namespace strake::server {

// Runs the core on one thread at a time, and never makes a thread wait for it.
//
// A thread that has events runs the core itself if it is free, so a lightly loaded server answers
// with no hop between threads. Otherwise it leaves them for whoever is running it. The runner's own
// thread fires the timer, and takes over when a borrowed thread has done its share. It then keeps
// the core for as long as events come closely, so that a busy core's state stays in one CPU's
// cache.
class CoreRunner final : private core::Host {
 public:
  CoreRunner(core::Settings settings, Store& store, Signal& flush_wanted, Alarm& alarm);
  CoreRunner(const CoreRunner&) = delete;
  CoreRunner& operator=(const CoreRunner&) = delete;
  ~CoreRunner() override;

  // Call it before submit().
  void start(Outlet& outlet, const net::Cpus& cpus);
  // Returns once the core has taken every event so far. Later events are dropped.
  void stop();

  // From any thread. The first form moves from `events`.
  void submit(std::span<Event> events);
  void submit(Event event);
  // It overtakes events that are waiting.
  void submit(Forced forced);

 private:
  enum class Runner : std::uint8_t {
    nobody,
    at_work,  // Some thread is taking a turn.
    own,      // It is reserved for the runner's own thread.
  };
  // None is skipped: the store takes a state that is let go as a sign that the core is past it.
  using Forces = SmallVector<Forced, 2>;

  void send(ConnectionId connection, core::Outgoing&& outgoing) override;
  void close(ConnectionId connection) override;
  void flush() override;
  void note_ousted(const core::Peer& peer, const std::string& reason) override;
  void halt(const std::string& reason) override;

  void run();
  // Needs the mutex, and that no turn is being taken.
  [[nodiscard]] bool has_work() const;
  void see_to_mail(std::unique_lock<std::mutex>& lock);
  [[nodiscard]] bool expect_mail(std::unique_lock<std::mutex>& lock);
  void take_turn(std::unique_lock<std::mutex>& lock, Runner afterwards);
  void feed_core(Forces forces);
  void anticipate() const;
  void apply(Opened& event, Time now);
  void apply(Received& event, Time now);
  void apply(Alive& event, Time now);
  void apply(Paused& event, Time now);
  void apply(Closed& event, Time now);
  void apply(AccountsChanging& event, Time now);
  void apply(Inspection& event, Time now);
  void apply(Draining& event, Time now);
  template <class Item>
  void deliver(ConnectionId connection, Item&& item);

  Signal& flush_wanted_;
  Alarm& alarm_;
  Outlet* outlet_ = nullptr;

  // These belong to the thread that is taking a turn.
  std::vector<Delivery> staged_;
  std::vector<Event> batch_;  // It may last for several turns.
  std::size_t fed_ = 0;       // Of `batch_`.
  ConnectionId last_connection_ = 0;
  bool must_flush_ = false;
  bool draining_ = false;
  core::Core core_;

  alignas(64) std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Event> inbox_;
  Forces forced_;
  std::atomic<bool> has_mail_ = false;
  Runner runner_ = Runner::nobody;
  bool stopping_ = false;
  Time due_;            // The core's next timer, as of its last turn.
  Time armed_ = never;  // The own thread will look again by then.
  std::jthread thread_;
};

}  // namespace strake::server
