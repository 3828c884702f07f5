#pragma once
#include <atomic>
#include <thread>
#include <vector>

#include "base/alarm.hpp"
#include "base/mutex.hpp"
#include "runtime/anchor_keeper.hpp"
#include "runtime/health/server_health.hpp"
#include "runtime/threads/signal.hpp"
#include "store/commit/log_driver.hpp"

namespace strake::server {

// The threads that the store lacks: two force, mark and index the log, some clean and checkpoint,
// and others read the pages that commits wait for.
class StoreThreads final : private LogDriver::Host {
 public:
  StoreThreads(
      Store& store, std::function<void(Forced)> publish, std::shared_ptr<ServerHealth> health,
      AnchorKeeper& anchor, Alarm& alarm, std::function<void()> on_followed = [] {});
  StoreThreads(const StoreThreads&) = delete;
  StoreThreads& operator=(const StoreThreads&) = delete;
  ~StoreThreads() override { stop(); }

  // As LogDriver's. It may still be called after stop().
  void on_work() { driver_.on_work(); }
  [[nodiscard]] std::shared_ptr<ServerHealth> health() const;
  // Its archive is the one that commits wait for.
  void report_to(std::shared_ptr<ServerHealth> health);
  // Forces what has been appended, and publishes it, before it returns.
  void stop();

 private:
  Time now() override { return LeaseClock::now(); }
  void wake() override { step_wanted_.raise(); }
  void publish(Forced forced) override { publish_(std::move(forced)); }
  void on_followed() override { on_followed_(); }
  void note_force(Duration took) override { health()->on_flush(took); }
  void await_followers(CommitNumber durable) override { health()->archive().let_through(durable); }

  void move_log_on_own_cpu();
  void move_log();
  void make_room();
  void maintain();
  void read_for_commits();
  void log_damage();

  Store& store_;
  const std::function<void(Forced)> publish_;
  const std::function<void()> on_followed_;
  mutable Mutex reporting_;
  std::shared_ptr<ServerHealth> health_ STRAKE_GUARDED_BY(reporting_);
  AnchorKeeper& anchor_;
  Alarm& alarm_;
  Signal step_wanted_;
  std::atomic<int> log_threads_ = 0;
  LogDriver driver_{store_, *this};
  Signal read_wanted_;
  Mutex logging_;
  std::string logged_damage_ STRAKE_GUARDED_BY(logging_);
  std::atomic<bool> stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace strake::server
