#pragma once
#include <memory>
#include <thread>
#include <vector>

#include "base/alarm.hpp"
#include "base/latencies.hpp"
#include "base/line_figures.hpp"
#include "store/disk/directory.hpp"

namespace strake::server {

class Scheduler;

// Takes the result of a call that makes a descriptor. Throws std::system_error if that failed.
[[nodiscard]] Descriptor own_descriptor(int number, const char* failure);

// Why a task is being run: any of these together.
using Reasons = std::uint8_t;
namespace reason {
inline constexpr Reasons readable = 1;
inline constexpr Reasons writable = 2;
inline constexpr Reasons hung_up = 4;
inline constexpr Reasons woken = 8;   // Task::wake() was called.
inline constexpr Reasons spare = 16;  // It is the turn that Task::continue_later() asked for.
inline constexpr Reasons start = 32;  // With that: it is the one for fresh work.
inline constexpr Reasons bulk = 64;   // It is the one for bulk work.
}  // namespace reason

// What a worker does for one socket or timer. Its turns come one at a time. Each should be short,
// and must not wait for the disk or the network.
class Task : public std::enable_shared_from_this<Task> {
 public:
  Task();
  virtual ~Task() = default;

  // These two may be called from any thread. They do nothing unless the task has been added to the
  // workers, and has not left.
  void wake();
  // Asks for a turn behind the tasks that have been woken or have news of their socket. Work that
  // has begun may hold locks, so it has a line apart from the backlog of fresh work. Bulk work
  // has the last line. A task may be in all three.
  enum class Work : std::uint8_t { begun, fresh, bulk };
  void continue_later(Work work = Work::begun);
  // During a turn: whether work is arriving faster than the workers can do it.
  [[nodiscard]] static bool worker_is_crowded();
  // Has the workers give it turns for its one descriptor too. It must have been added, and must not
  // leave meanwhile. Throws std::system_error.
  void watch(int descriptor);

 protected:
  // Asks for no more turns. Call it before closing the descriptor.
  void leave();

 private:
  friend class Scheduler;

  // The task hears that its descriptor is readable or writable only when it becomes so.
  virtual void run(Reasons reasons) = 0;

  std::atomic<std::uint16_t> state_;
  // Set before it is first present.
  Scheduler* scheduler_ = nullptr;
  std::uint64_t number_ = 0;

  int descriptor_ = -1;
};

// The threads that serve the clients. Any of them runs any task, and a Roster decides how many are
// awake.
//
// 1. Tasks with news go in the order that it came.
// 2. Tasks that continue later take turns, and go when there is no news, or for a fifth of the time
//    if there always is.
// 3. While there is news, a worker starts fresh work only once in `fresh_work_interval`. A first
//    fetch may be under a fifth of its transaction's cost, so a share of the time would start more
//    transactions than the rest could finish.
// 4. Bulk work goes when no other waits, and else once in that interval. It never makes a crowd.
// 5. A worker goes to sleep only when no task waits.
class Workers {
 public:
  static constexpr Duration fresh_work_interval = std::chrono::milliseconds(5);

  // If a CPU is set aside for the log, one more than `count` uses what the log leaves of it, while
  // the others are all busy. A task that throws sounds the alarm.
  Workers(std::size_t count, Alarm& alarm);
  Workers(const Workers&) = delete;
  Workers& operator=(const Workers&) = delete;
  ~Workers();

  // Keeps the task until it leaves. From any thread.
  void add(const std::shared_ptr<Task>& task);
  // How long tasks in front have waited for their turns.
  [[nodiscard]] Latencies waits() const;
  // Of fresh work.
  [[nodiscard]] LineFigures backlog() const;

 private:
  void stop();

  std::unique_ptr<Scheduler> scheduler_;
  std::vector<std::jthread> threads_;
};

}  // namespace strake::server
