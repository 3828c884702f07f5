#pragma once
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <thread>

#include "base/mutex.hpp"
#include "tree/rebalance.hpp"

namespace strake::tree {

// Splits and merges tree nodes for one connection in the background, so that a commit need not wait
// for that. Its thread exists only while it has tasks. It retries leaves that others were using.
class Rebalancer {
 public:
  using StartThread = std::function<std::jthread(std::function<void()>)>;

  // Gives the client a rebalancer, which ends just before it does.
  [[nodiscard]] static std::shared_ptr<client::Client> employ(
      std::unique_ptr<client::Client> client, StartThread start);
  // Null if the client has none, as in the simulator.
  [[nodiscard]] static Rebalancer* of(const std::shared_ptr<client::Client>& client);

  Rebalancer(client::Client& client, StartThread start)
      : client_(client), start_(std::move(start)) {}
  // Finishes the tasks that it has not tried yet, for a short while.
  ~Rebalancer();

  // False if it is too far behind or can have no thread or memory. Thread-safe, as is the next.
  [[nodiscard]] bool take(std::span<const RebalanceTask> tasks) noexcept;
  // Waits until it has done all its tasks, or has given up on them.
  void await_rest();

 private:
  struct Deleter;

  void work();
  // Waits until some tasks are due, and gives them in groups to try together. None at the end.
  [[nodiscard]] std::vector<std::vector<RebalanceTask>> next_groups(
      std::unique_lock<std::mutex>& lock) STRAKE_REQUIRES(mutex_);

  client::Client& client_;
  const StartThread start_;
  const pid_t process_ = getpid();
  std::atomic<bool> abandoned_ = false;

  Mutex mutex_;
  std::condition_variable changed_;
  std::vector<RebalanceTask> fresh_ STRAKE_GUARDED_BY(mutex_);
  std::vector<RebalanceTask> put_off_ STRAKE_GUARDED_BY(mutex_);
  std::chrono::steady_clock::time_point retry_at_ STRAKE_GUARDED_BY(mutex_);
  unsigned retries_ STRAKE_GUARDED_BY(mutex_) = 0;  // Since it was last given tasks.
  bool working_ STRAKE_GUARDED_BY(mutex_) = false;
  bool closing_ STRAKE_GUARDED_BY(mutex_) = false;
  std::jthread thread_ STRAKE_GUARDED_BY(mutex_);
};

// Leaves a committed transaction's tasks to the client's rebalancer. It does them itself if they
// are urgent, or the rebalancer cannot.
void delegate(const std::shared_ptr<client::Client>& client,
              std::vector<RebalanceTask> tasks) noexcept;

}  // namespace strake::tree
