#pragma once
#include <atomic>
#include <thread>
#include <vector>

#include "base/alarm.hpp"
#include "net/threads.hpp"
#include "runtime/signal.hpp"
#include "store/log_driver.hpp"

namespace strake::server {

// The threads that the log's driver asks for: one writes, one indexes, one absorbs, and others
// clean and checkpoint.
class StoreThreads final : private LogDriver::Host {
 public:
  // See LogDriver::Host.
  struct Listener {
    std::function<void(Forced)> publish;
    std::function<void()> force_begins = [] {};
    std::function<void()> force_ends = [] {};
    std::function<void(const Buffer&)> send = [](const Buffer& /*group*/) {};
  };

  // Whoever appends to the store raises `flush_wanted`.
  StoreThreads(Store& store, Signal& flush_wanted, Listener listener, Alarm& alarm);
  StoreThreads(const StoreThreads&) = delete;
  StoreThreads& operator=(const StoreThreads&) = delete;
  // Forces and publishes what has been appended, and records the log's end, before it returns.
  ~StoreThreads() override;

  [[nodiscard]] LogDriver& driver() { return driver_; }

 private:
  Time now() override { return LeaseClock::now(); }
  void wake_writer() override { flush_wanted_.raise(); }
  void wake_indexer() override { index_wanted_.raise(); }
  void publish(Forced forced) override { listener_.publish(std::move(forced)); }
  void force_begins() override { listener_.force_begins(); }
  void force_ends() override { listener_.force_ends(); }
  void send(const Buffer& group) override { listener_.send(group); }

  void write();
  void index();
  void absorb();
  void maintain();

  Signal& flush_wanted_;
  const Listener listener_;
  Alarm& alarm_;
  LogDriver driver_;
  Signal index_wanted_;
  std::atomic<bool> stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace strake::server
