#include "runtime/network_threads.hpp"

#include <bit>
#include <mutex>

#include <boost/asio/post.hpp>

namespace strake::server {
namespace {

// Waking a thread takes about as long as these do.
constexpr std::size_t jobs_per_thread = 2;
// Sockets come first, since no other thread can serve them. But a flood must not stop the jobs.
constexpr int reads_between_jobs = 16;

}  // namespace

thread_local NetworkThreads::Thread* NetworkThreads::this_thread_ = nullptr;

NetworkThreads::NetworkThreads(const std::vector<net::Cpus>& cpus, Alarm& alarm)
    : alive_(static_cast<int>(cpus.size())) {
  for (std::size_t index = 0; index < cpus.size(); ++index) threads_.emplace_back(index);
  try {
    for (auto own = cpus.begin(); Thread & thread : threads_) {
      const auto body = [this, &thread, &alarm] {
        this_thread_ = &thread;
        alarm.guard([&] { run(thread); });
        --alive_;
        asleep_ &= ~thread.bit;
        wake();
      };
      running_.push_back(net::start_thread("strake-net", body, *own++));
    }
  } catch (...) {
    stop();
    throw;
  }
}

NetworkThreads::~NetworkThreads() { stop(); }

void NetworkThreads::stop() {
  for (Thread& thread : threads_) thread.context.stop();
}

void NetworkThreads::join() {
  for (Thread& thread : threads_) thread.serving.reset();
  running_.clear();
}

NetworkThreads::Executor NetworkThreads::executor_for(std::uint64_t number) {
  return {this, &threads_[number % threads_.size()].context};
}

void NetworkThreads::run(Thread& thread) {
  while (!thread.context.stopped()) {
    wake();
    std::size_t share = jobs_.size / std::max(awake(), 1) + 1;
    while (share-- > 0 && run_one(jobs_)) {
    }
    run_one(bulk_jobs_);
    if (waiting() == 0) {
      rest(thread);
      continue;
    }
    for (int reads = 0; reads < reads_between_jobs && thread.context.poll_one() > 0;) ++reads;
  }
}

void NetworkThreads::add(Queue& queue, Job job) {
  const std::scoped_lock lock(mutex_);
  queue.jobs.push_back(std::move(job));
  ++queue.size;
}

bool NetworkThreads::run_one(Queue& queue) {
  if (queue.size == 0) return false;
  std::unique_lock lock(mutex_);
  if (queue.jobs.empty()) return false;
  const Job job = std::move(queue.jobs.front());
  queue.jobs.pop_front();
  --queue.size;
  lock.unlock();
  job();
  return true;
}

// It says so before it looks, and a poster adds before it looks, so one of them sees the other.
void NetworkThreads::rest(Thread& thread) {
  thread.resting = true;
  asleep_ |= thread.bit;
  if (waiting() == 0) thread.context.run_one();
  rise();
}

void NetworkThreads::rise() {
  if (std::exchange(this_thread_->resting, false)) asleep_ &= ~this_thread_->bit;
}

int NetworkThreads::awake() const { return std::max(alive_ - std::popcount(asleep_.load()), 0); }

void NetworkThreads::wake() {
  if (waiting() <= jobs_per_thread * awake()) return;
  for (std::uint32_t asleep = asleep_; asleep != 0;) {
    Thread& thread = threads_[std::countr_zero(asleep)];
    if (asleep_.compare_exchange_weak(asleep, asleep & ~thread.bit)) {
      boost::asio::post(thread.context, [] {});
      return;
    }
  }
}

}  // namespace strake::server
