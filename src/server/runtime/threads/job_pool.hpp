#pragma once
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <thread>
#include <vector>

#include "base/mutex.hpp"
#include "base/priority.hpp"
#include "runtime/threads/signal.hpp"

namespace strake::server {

// Runs jobs that may wait for the disk, in the order that they came. It has one thread, and starts
// more while those that it has are all taken. They end once they have been idle for a while.
class JobPool {
 public:
  using Job = std::function<void()>;
  struct Settings {
    const char* name = "";
    std::size_t most_threads = 1;
    Priority priority = Priority::normal;
    std::chrono::milliseconds longest_idle = std::chrono::seconds(5);
  };

  explicit JobPool(Settings settings);
  JobPool(const JobPool&) = delete;
  JobPool& operator=(const JobPool&) = delete;
  ~JobPool() { stop(); }

  // From any thread. The job must not throw.
  void post(Job job);
  // Waits for the jobs that are running, and drops the rest, now and later.
  void stop();
  [[nodiscard]] std::size_t threads();

 private:
  using Threads = std::list<std::jthread>;

  void start_thread(Priority priority) STRAKE_REQUIRES(mutex_);
  void work(Threads::iterator self);

  const Settings settings_;
  Mutex mutex_;
  // Each thread has its own. Signalling a shared condition variable can wait until the threads that
  // it woke before have run, and those of low priority take milliseconds (journal/83).
  std::vector<std::shared_ptr<Signal>> sleepers_ STRAKE_GUARDED_BY(mutex_);
  std::deque<Job> jobs_ STRAKE_GUARDED_BY(mutex_);
  std::size_t idle_ STRAKE_GUARDED_BY(mutex_) = 0;
  bool stopping_ STRAKE_GUARDED_BY(mutex_) = false;
  Threads threads_ STRAKE_GUARDED_BY(mutex_);
  // The last to have ended, which the next one joins.
  std::jthread retired_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::server
