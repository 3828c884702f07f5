#pragma once
#include <memory>
#include <string>
#include <vector>

#include <fmt/format.h>

#include "history/workload/surroundings.hpp"
#include "sim/fiber.hpp"

// Simulated time. Everything runs on one thread, in an order that depends on the seed alone.
namespace strake::sim {

using namespace std::chrono_literals;
using history::Dice;
using Action = std::function<void()>;
using Tracer = std::function<void(const std::string& line)>;
class Machine;

// A simulated thread.
struct Task {
  std::uintptr_t number = 1;  // No other task of its scheduler ever has it.
  Machine* machine = nullptr;
  std::optional<Fiber> fiber;  // The program's own stack has none.
  std::uint64_t wakings = 0;
  std::uint64_t steps = 0;  // Up to its last wait.
  [[nodiscard]] bool done() const { return fiber->done(); }
};

// Code that waits is either a Task or the program's main line, which runs events while it waits.
// So a test reads from top to bottom. An Action must not wait.
class Scheduler {
 public:
  explicit Scheduler(std::uint64_t seed) : dice_(seed) { newest_ = this; }
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  ~Scheduler() { newest_ = nullptr; }

  [[nodiscard]] Dice& dice() { return dice_; }
  // True time, which no simulated machine knows.
  [[nodiscard]] Duration now() const { return now_; }
  // Like now(), but never the same twice, so that a history shows the order within an instant.
  [[nodiscard]] Duration stamp() { return ++now_; }
  [[nodiscard]] std::size_t running_tasks() const { return running_tasks_; }
  [[nodiscard]] const Task* current_task() const { return current_.get(); }
  // The running task's part of `steps_taken`.
  [[nodiscard]] std::uint64_t steps_of_task() const;

  // An action for a machine waits while that is paused.
  void post(Duration delay, Action action, Machine* machine = nullptr);
  std::shared_ptr<Task> spawn(Machine& machine, Action body);
  // Ends the caller's next suspend().
  [[nodiscard]] std::function<void(Duration delay)> waker();
  void suspend();
  void sleep(Duration span);
  // False if `limit` passes first.
  bool wait_until(const std::function<bool()>& holds, Duration limit);

  // With one chance in `preemption_odds`, unless that is zero, delays the running task.
  static void maybe_preempt();
  // Suspends the caller until note_release() of the same latch.
  static void await_release(const void* latch);
  static void note_release(const void* latch);
  std::uint64_t preemption_odds = 0;
  Duration longest_preemption{};

  Tracer tracer;
  template <class... Args>
  void trace(fmt::format_string<Args...> text, Args&&... args) {
    if (!tracer) return;
    tracer(fmt::format("{:11.6f} ", std::chrono::duration<double>(now_).count()) +
           fmt::format(text, std::forward<Args>(args)...));
  }

 private:
  struct Event {
    Duration at;
    std::uint64_t number;
    Machine* machine;
    Action action;
    bool operator<(const Event& other) const {
      return std::tie(at, number) > std::tie(other.at, other.number);
    }
  };

  void wake(const std::shared_ptr<Task>& task, std::uint64_t wakings, Duration delay);
  void run_one();

  Dice dice_;
  Duration now_{};
  std::uint64_t posted_ = 0;
  std::uintptr_t tasks_ = 1;
  std::vector<Event> events_;  // A heap.
  std::shared_ptr<Task> main_ = std::make_shared<Task>();
  std::shared_ptr<Task> current_ = main_;
  static inline Scheduler* in_task_ = nullptr;  // NOLINT: whichever is running a task now.
  static inline Scheduler* newest_ = nullptr;   // NOLINT: latches do not know their scheduler.
  std::vector<std::pair<const void*, std::function<void(Duration)>>> awaiting_latches_;
  std::uint64_t steps_at_resume_ = 0;
  std::size_t running_tasks_ = 0;
  bool main_waits_ = false;
};

// A computer, with a clock of its own, that can be frozen.
class Machine {
 public:
  // Its clock gains `drift_ppm` millionths on true time.
  Machine(Scheduler& scheduler, std::string name, std::int64_t drift_ppm);

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] Time now() const;
  // The true time that must pass before now() reaches `deadline`; an hour at most.
  [[nodiscard]] Duration until(Time deadline) const;

  void post(Duration delay, Action action) { scheduler_.post(delay, std::move(action), this); }
  // The clock runs on. What falls due meanwhile runs at resume(), in any order.
  void pause();
  void resume();

 private:
  friend Scheduler;
  Scheduler& scheduler_;
  std::string name_;
  Duration boot_;
  std::int64_t drift_ppm_;
  bool paused_ = false;
  std::vector<Action> overdue_;
};

// A condition variable.
class Signal {
 public:
  explicit Signal(Scheduler& scheduler) : scheduler_(scheduler) {}
  void wait(Duration limit);
  // Each waiter runs again within `latency`.
  void notify(Duration latency = {});

 private:
  Scheduler& scheduler_;
  std::vector<std::function<void(Duration)>> waiters_;
};

}  // namespace strake::sim
