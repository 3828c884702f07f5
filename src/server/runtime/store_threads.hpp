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

// The threads that the store lacks: one forces the log, one indexes it, some clean and
// checkpoint, and others read the pages that commits wait for.
class StoreThreads final : private LogDriver::Host {
 public:
  StoreThreads(Store& store, Signal& flush_wanted, std::function<void(Forced)> publish,
               ServerHealth& server_health, AnchorKeeper& anchor, Alarm& alarm);
  StoreThreads(const StoreThreads&) = delete;
  StoreThreads& operator=(const StoreThreads&) = delete;
  // Forces what has been appended, and publishes it, before it returns.
  ~StoreThreads() override;

  void wake_indexer() override { index_wanted_.raise(); }

 private:
  Time now() override { return LeaseClock::now(); }
  void publish(Forced forced) override { publish_(std::move(forced)); }
  void note_force(Duration took) override { server_health_.on_flush(took); }
  void await_followers(CommitNumber forced) override {
    server_health_.archive().let_through(forced);
  }

  void write();
  void index();
  void make_room();
  void maintain();
  void read_for_commits();
  void log_damage();

  Store& store_;
  Signal& flush_wanted_;
  const std::function<void(Forced)> publish_;
  ServerHealth& server_health_;
  AnchorKeeper& anchor_;
  Alarm& alarm_;
  Signal index_wanted_;
  LogDriver driver_{store_, *this};
  Mutex resting_;  // Idle readers take turns to look for work.
  Mutex logging_;
  std::string logged_damage_ STRAKE_GUARDED_BY(logging_);
  std::atomic<bool> stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace strake::server
