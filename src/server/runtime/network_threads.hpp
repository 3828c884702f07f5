#pragma once
#include <deque>
#include <functional>
#include <thread>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>

#include "base/alarm.hpp"
#include "net/threads.hpp"
#include "runtime/spinning_mutex.hpp"

namespace strake::server {

// Each of these threads waits on a share of the sockets, but any of them may run a posted job. So
// one whose CPU is slow, or whose clients are busy, leaves its sending to the rest.
//
// 1. A thread sleeps only when no job waits.
// 2. Posting wakes nobody. wake() does, unless the threads that are awake will soon have finished.
// 3. A thread runs one bulk job at a time, and its share of other work before the next.
class NetworkThreads {
 public:
  using Job = std::function<void()>;

  // For Asio's strands. Dispatch only from these threads.
  struct Executor {
    NetworkThreads* threads;
    boost::asio::io_context* home;

    [[nodiscard]] boost::asio::io_context& context() const noexcept { return *home; }
    void dispatch(auto job, auto /*allocator*/) const {
      threads->rise();
      job();
    }
    void post(Job job, auto /*allocator*/) const { threads->add(threads->jobs_, std::move(job)); }
    void defer(Job job, auto allocator) const { post(std::move(job), allocator); }
    void on_work_started() const noexcept {}
    void on_work_finished() const noexcept {}
    bool operator==(const Executor&) const noexcept = default;
  };

  NetworkThreads(const std::vector<net::Cpus>& cpus, Alarm& alarm);
  NetworkThreads(const NetworkThreads&) = delete;
  NetworkThreads& operator=(const NetworkThreads&) = delete;
  ~NetworkThreads();

  // Numbers are dealt to the threads in turn.
  [[nodiscard]] Executor executor_for(std::uint64_t number);
  void post_bulk(Job job) { add(bulk_jobs_, std::move(job)); }
  void wake();
  // Waits until no thread's context has work.
  void join();

 private:
  struct Thread {
    explicit Thread(std::size_t index) : bit(1U << index) {}

    const std::uint32_t bit;
    bool resting = false;
    boost::asio::io_context context{1};
    boost::asio::executor_work_guard<boost::asio::io_context::executor_type> serving =
        make_work_guard(context);
  };
  struct Queue {
    std::deque<Job> jobs;
    std::atomic<std::size_t> size = 0;
  };

  void run(Thread& thread);
  void add(Queue& queue, Job job);
  bool run_one(Queue& queue);
  void rest(Thread& thread);
  void rise();
  void stop();
  [[nodiscard]] int awake() const;
  [[nodiscard]] std::size_t waiting() const { return jobs_.size + bulk_jobs_.size; }

  static thread_local Thread* this_thread_;

  std::deque<Thread> threads_;
  alignas(64) std::atomic<int> alive_;
  std::atomic<std::uint32_t> asleep_ = 0;  // A bit for each thread that nobody is waking.
  SpinningMutex mutex_;
  Queue jobs_;
  Queue bulk_jobs_;
  std::vector<std::jthread> running_;
};

}  // namespace strake::server
