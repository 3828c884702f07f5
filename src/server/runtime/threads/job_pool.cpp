#include "runtime/threads/job_pool.hpp"

#include <system_error>
#include <utility>

#include "net/threads.hpp"

namespace strake::server {

JobPool::JobPool(Settings settings) : settings_(settings) {
  const MutexLock lock(mutex_);
  sleepers_.reserve(settings.most_threads);
  start_thread(settings.priority);
}

void JobPool::post(Job job) {
  MutexLock lock(mutex_);
  if (stopping_) return;
  jobs_.push_back(std::move(job));
  if (sleepers_.empty()) return;
  const auto sleeper = std::move(sleepers_.back());  // The latest, so that the rest can end.
  sleepers_.pop_back();
  lock.unlock();
  sleeper->raise();
}

void JobPool::stop() {
  MutexLock lock(mutex_);
  stopping_ = true;
  const std::deque<Job> dropped = std::exchange(jobs_, {});
  const Threads threads = std::exchange(threads_, {});
  const std::jthread retired = std::move(retired_);
  for (const auto& sleeper : std::exchange(sleepers_, {})) sleeper->close();
  lock.unlock();
}

std::size_t JobPool::threads() {
  const MutexLock lock(mutex_);
  return threads_.size();
}

// Only the pool's own threads start more, since a thread inherits its starter's priority and CPUs.
void JobPool::start_thread(Priority priority) {
  Threads started(1);
  started.front() = net::start_thread(settings_.name, [this, self = started.begin(), priority] {
    set_priority(priority);
    work(self);
  });
  threads_.splice(threads_.end(), started);
  ++idle_;
}

void JobPool::work(Threads::iterator self) {
  const auto posted = std::make_shared<Signal>();
  MutexLock lock(mutex_);
  while (!stopping_) {
    if (jobs_.empty()) {
      const Time due = LeaseClock::now() + settings_.longest_idle;
      sleepers_.push_back(posted);
      lock.unlock();
      std::ignore = posted->wait_until(due);
      lock.lock();
      std::erase(sleepers_, posted);
      if (stopping_ || !jobs_.empty() || idle_ == 1 || LeaseClock::now() < due) continue;
      --idle_;
      // Joined without the mutex: a thread that has read pages takes tens of milliseconds to end.
      const std::jthread previous = std::exchange(retired_, std::move(*self));
      threads_.erase(self);
      lock.unlock();
      return;
    }
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    try {
      if (--idle_ == 0 && threads_.size() < settings_.most_threads) start_thread(Priority::normal);
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): it makes do with fewer.
    }
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
    ++idle_;
  }
}

}  // namespace strake::server
