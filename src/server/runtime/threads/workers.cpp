#include "runtime/threads/workers.hpp"

#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>
#include <deque>
#include <optional>
#include <span>
#include <system_error>

#include "base/containers.hpp"
#include "base/latch.hpp"
#include "base/time.hpp"
#include "coherence/warm.hpp"
#include "net/threads.hpp"
#include "runtime/threads/roster.hpp"

namespace strake::server {
namespace {

// What the epoll tells of, besides tasks.
constexpr std::uint64_t doorbell_number = 0;

constexpr std::size_t most_events = 64;
// So much of a task is prefetched for its turn. It is about the size of a connection.
constexpr std::size_t task_bytes = 752;
// A worker looks for news, and sees to the tasks behind, after at most this many turns in front.
constexpr std::size_t most_turns_in_a_round = 16;
// For each unit of time that tasks behind get, those in front get up to this many.
constexpr int front_weight = 4;

// The workers are crowded when none sleeps and this many tasks wait for each, in front or behind,
// and for as long as this many wait in the backlog.
constexpr std::size_t crowd_in_front = 4;
constexpr std::size_t crowd = 8;

// A task's state is its pending reasons, and these.
constexpr std::uint16_t running = 128;
constexpr std::uint16_t absent = 256;
constexpr std::uint16_t any_reason = running - 1;

// The first three are the lines for each Task::Work.
enum class Place : std::uint8_t { behind, backlog, last, front };

// The part of a task's state which says that it waits there, for any place but the front.
constexpr std::uint16_t waits_at(Place place) { return 512U << static_cast<unsigned>(place); }

constexpr Reasons reasons_at(Place place) {
  if (place == Place::last) return reason::bulk;
  return place == Place::backlog ? reason::spare | reason::start : reason::spare;
}

Reasons reasons_in(const epoll_event& event) {
  Reasons reasons = 0;
  if ((event.events & EPOLLIN) != 0) reasons |= reason::readable;
  if ((event.events & EPOLLOUT) != 0) reasons |= reason::writable;
  if ((event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) {
    reasons |= reason::readable | reason::writable | reason::hung_up;
  }
  return reasons;
}

// The count of its owners lies just before it.
void warm(const Task& task, std::size_t bytes) {
  constexpr std::size_t counts = 16;
  coherence::warm_to_write(coherence::hint_of(&task) - counts, counts + bytes);
}

void add_to(const Descriptor& epoll, int descriptor, std::uint32_t events, std::uint64_t number) {
  epoll_event event{.events = events, .data = {.u64 = number}};
  if (epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot watch a connection");
  }
}

// What one thread sleeps on while it does not watch the sockets. It may wake for no reason.
class Semaphore {
 public:
  Semaphore() { sem_init(&semaphore_, 0, 0); }
  Semaphore(const Semaphore&) = delete;
  Semaphore& operator=(const Semaphore&) = delete;
  ~Semaphore() { sem_destroy(&semaphore_); }

  void post() { sem_post(&semaphore_); }
  void wait() { sem_wait(&semaphore_); }
  void wait_for(Duration span) {
    constexpr std::chrono::seconds second(1);
    const Duration end = std::chrono::steady_clock::now().time_since_epoch() + span;
    const timespec until{end / second, (end % second).count()};
    sem_clockwait(&semaphore_, CLOCK_MONOTONIC, &until);
  }

 private:
  sem_t semaphore_{};  // That of GCC 12's library spins and yields, and can miss a post.
};

}  // namespace

Descriptor own_descriptor(int number, const char* failure) {
  if (number < 0) throw std::system_error(errno, std::generic_category(), failure);
  return Descriptor(number);
}

// The tasks, the lines in which they wait, and the order in which the workers give them turns.
class Scheduler {
 public:
  Scheduler(std::size_t workers, std::optional<std::size_t> reserve, Alarm& alarm)
      : alarm_(alarm), sleepers_(workers), roster_(workers, reserve) {
    add_to(epoll_, doorbell_.get(), EPOLLIN | EPOLLET, doorbell_number);
  }

  void add(const std::shared_ptr<Task>& task) {
    const Latched hold(latch_);
    task->scheduler_ = this;
    task->number_ = ++last_number_;
    tasks_[task->number_] = task;
    task->state_ = 0;
  }

  void watch(const Task& task) {
    add_to(epoll_, task.descriptor_, EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, task.number_);
  }

  void remove(Task& task) {
    const auto kept = task.shared_from_this();  // It is not destroyed under the latch.
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, task.descriptor_, nullptr);
    const Latched hold(latch_);
    tasks_.erase(task.number_);
  }

  void line_up(Task& task, Place place) {
    WaitingTask waiting{task.shared_from_this(), LeaseClock::now()};
    const Time now = waiting.since;
    Roster::Call call;
    {
      const Latched hold(latch_);
      line(place).push_back(std::move(waiting));
      if (place == Place::backlog) ++held_;
      // A task cannot have another turn until this one has ended, and then its worker is free.
      if (&task != running_here) call = call_for_help(now);
    }
    wake(call);
  }

  [[nodiscard]] static bool is_crowded() { return crowded_here; }

  [[nodiscard]] Latencies waits() {
    const Latched hold(latch_);
    return waits_;
  }

  [[nodiscard]] LineFigures backlog() {
    const Latched hold(latch_);
    return {line(Place::backlog).size(), held_};
  }

  // A thread's life.
  void serve(std::size_t number) {
    Worker worker{.number = number};
    Duration owed{};  // To the tasks behind. Less than nothing if they have had more than that.
    while (const std::optional<std::size_t> in_front = take_news(worker)) {
      const Time began = worker.now;
      for (std::size_t turns = 0; turns < *in_front && give_turn(worker, Place::front);) ++turns;
      owed = *in_front == 0 ? Duration(1) : owed + (worker.now - began) / front_weight;
      while (owed > Duration::zero()) {
        const Time before = worker.now;
        if (!give_spare_turn(worker, *in_front == 0 || before >= worker.fresh_due)) owed = {};
        owed -= worker.now - before;
      }
      if (worker.bulk_waits && (worker.found_only_bulk || worker.now >= worker.bulk_due)) {
        give_turn(worker, Place::last);
      }
    }
    ring();  // For the next watcher.
  }

  void stop() {
    {
      const Latched hold(latch_);
      stopping_ = true;
    }
    for (Semaphore& sleeper : sleepers_) sleeper.post();
    ring();
  }

 private:
  struct WaitingTask {
    std::shared_ptr<Task> task;
    Time since;
  };
  // What one thread keeps to itself.
  struct Worker {
    std::size_t number = 0;
    Time now = LeaseClock::now();  // As of the end of its last turn or look.
    Time fresh_due;
    Time bulk_due;
    bool found_nothing = false;  // In its last look.
    bool found_only_bulk = false;
    bool others_wait = false;  // Behind or in the backlog, when it last had the latch.
    bool bulk_waits = false;
    std::array<Place, 2> spare_order{Place::behind, Place::backlog};
  };

  std::deque<WaitingTask>& line(Place place) STRAKE_REQUIRES(latch_) {
    return lines_[static_cast<std::size_t>(place)];
  }
  [[nodiscard]] std::size_t spare_turns() STRAKE_REQUIRES(latch_) {
    return line(Place::behind).size() + line(Place::backlog).size() + line(Place::last).size();
  }
  void note_lines(Worker& worker) STRAKE_REQUIRES(latch_) {
    worker.bulk_waits = !line(Place::last).empty();
    worker.others_wait = spare_turns() > line(Place::last).size();
  }
  [[nodiscard]] bool is_idle() STRAKE_REQUIRES(latch_) {
    return line(Place::front).empty() && spare_turns() == 0;
  }

  [[nodiscard]] Roster::Call call_for_help(Time now) STRAKE_REQUIRES(latch_) {
    return roster_.call(line(Place::front).size(), spare_turns(), now);
  }

  void wake(Roster::Call call) {
    if (call.watcher) ring();
    if (call.worker) sleepers_[*call.worker].post();
  }

  // Sleeps for as long as the roster says, unless the worker is to watch. Says whether it is.
  bool take_a_break(Worker& worker) STRAKE_REQUIRES(latch_) {
    using Duty = Roster::Duty;
    Semaphore& sleeper = sleepers_[worker.number];
    Duty duty = roster_.dismiss(worker.number, worker.now);
    while (!stopping_ && (duty == Duty::rest || duty == Duty::stand_by)) {
      const Duration span = roster_.unattended_at() - worker.now;
      if (duty == Duty::stand_by && span <= Duration::zero()) {
        roster_.note_work(worker.number, worker.now);
        return false;
      }
      latch_.unlock();
      duty == Duty::rest ? sleeper.wait() : sleeper.wait_for(span);
      worker.now = LeaseClock::now();
      latch_.lock();
      duty = roster_.duty_of(worker.number);
    }
    return duty == Duty::watch;
  }

  // Says how many turns in front to give, or nothing if the worker must stop.
  std::optional<std::size_t> take_news(Worker& worker) {
    latch_.lock();
    const bool is_done =
        is_idle() && (worker.found_nothing || !roster_.is_relieved(worker.number, worker.now));
    const bool sleeps = is_done && take_a_break(worker);
    const bool stops = stopping_;
    latch_.unlock();
    if (stops) return std::nullopt;

    std::array<epoll_event, most_events> events;  // NOLINT(*-member-init): the kernel fills it.
    const int count = epoll_wait(epoll_.get(), events.data(), events.size(), sleeps ? -1 : 0);
    const Time now = worker.now = LeaseClock::now();

    const Latched hold(latch_);
    roster_.note_work(worker.number, now);
    // News that nobody was waiting for came at some time since the last look.
    const Time came = sleeps ? now : now - std::max(now - last_look_, Duration::zero()) / 2;
    last_look_ = now;
    note(std::span(events).first(std::max(count, 0)), came);
    worker.found_nothing = is_idle();
    note_lines(worker);
    const std::size_t in_front = line(Place::front).size();
    worker.found_only_bulk = in_front == 0 && !worker.others_wait;
    const std::size_t workers = sleepers_.size();
    crowded_here = line(Place::backlog).size() >= crowd ||
                   (roster_.all_at_work() && (in_front >= crowd_in_front * workers ||
                                              line(Place::behind).size() >= crowd * workers));
    return std::min(in_front, most_turns_in_a_round);
  }

  // It finds all the tasks first, so that their memory misses overlap.
  void note(std::span<const epoll_event> events, Time came) STRAKE_REQUIRES(latch_) {
    SmallVector<std::pair<const std::shared_ptr<Task>*, Reasons>, most_events> news;
    for (const epoll_event& event : events) {
      if (const std::uint64_t number = event.data.u64; number == doorbell_number) {
        roster_.note_answer();
      } else if (const auto* task = find_in(tasks_, number)) {
        warm(**task, sizeof(Task));
        news.emplace_back(task, reasons_in(event));
      }
    }
    for (const auto& [task, reasons] : news) {
      // One that has a reason already is in line, or will be once its turn ends.
      if (((*task)->state_.fetch_or(reasons) & (running | any_reason)) == 0) {
        line(Place::front).push_back({*task, came});
      }
    }
  }

  // The two lines behind alternate, so the rest of a long reply does not wait out the backlog.
  bool give_spare_turn(Worker& worker, bool may_begin) {
    if (!worker.others_wait) return false;
    if (!may_begin) return give_turn(worker, Place::behind);
    auto& [first, second] = worker.spare_order;
    std::swap(first, second);
    return give_turn(worker, first) || give_turn(worker, second);
  }

  // Null if none waits there.
  std::shared_ptr<Task> take_first(Worker& worker, Place place) {
    std::shared_ptr<Task> task;
    Roster::Call call;
    {
      const Latched hold(latch_);
      std::deque<WaitingTask>& waiting = line(place);
      if (!waiting.empty()) {
        task = std::move(waiting.front().task);
        if (place == Place::front) {
          waits_.add(std::max(worker.now - waiting.front().since, Duration::zero()));
        }
        waiting.pop_front();
        roster_.note_work(worker.number, worker.now, /*brief=*/place == Place::front);
        call = call_for_help(worker.now);
      }
      note_lines(worker);
    }
    wake(call);
    return task;
  }

  // Says whether any task waited there.
  bool give_turn(Worker& worker, Place place) {
    const std::shared_ptr<Task> task = take_first(worker, place);
    if (!task) return false;
    warm(*task, task_bytes);
    if (place == Place::backlog) worker.fresh_due = worker.now + Workers::fresh_work_interval;
    if (place == Place::last) worker.bulk_due = worker.now + Workers::fresh_work_interval;
    const Reasons reasons = begin_turn(*task, place);
    if (reasons == 0) return true;
    running_here = task.get();
    alarm_.guard([&] { task->run(reasons); });
    if ((task->state_.fetch_and(~running) & any_reason) != 0) line_up(*task, Place::front);
    running_here = nullptr;
    worker.now = LeaseClock::now();
    return true;
  }

  // Takes its reasons. There are none if it has left, or if another worker is running it, who will
  // then give it another turn.
  static Reasons begin_turn(Task& task, Place place) {
    const std::uint16_t line = waits_at(place);
    for (std::uint16_t was = task.state_;;) {
      if (place != Place::front && (was & line) == 0) return 0;
      const std::uint16_t now = place != Place::front ? (was & ~line) | reasons_at(place) : was;
      const Reasons reasons = (now & (running | absent)) == 0 ? now & any_reason : 0;
      const std::uint16_t next = reasons != 0 ? (now & ~reasons) | running : now;
      if (task.state_.compare_exchange_weak(was, next)) return reasons;
    }
  }

  void ring() const { eventfd_write(doorbell_.get(), 1); }

  static inline thread_local const Task* running_here = nullptr;
  static inline thread_local bool crowded_here = false;

  Alarm& alarm_;
  const Descriptor epoll_ = own_descriptor(epoll_create1(EPOLL_CLOEXEC), "cannot start a worker");
  const Descriptor doorbell_ = own_descriptor(eventfd(0, EFD_CLOEXEC), "cannot start a worker");
  std::vector<Semaphore> sleepers_;  // One for each worker.

  alignas(64) Latch latch_;
  bool stopping_ STRAKE_GUARDED_BY(latch_) = false;
  Time last_look_ STRAKE_GUARDED_BY(latch_) = LeaseClock::now();
  Roster roster_ STRAKE_GUARDED_BY(latch_);
  std::array<std::deque<WaitingTask>, 4> lines_ STRAKE_GUARDED_BY(latch_);
  HashMap<std::uint64_t, std::shared_ptr<Task>> tasks_ STRAKE_GUARDED_BY(latch_);
  std::uint64_t last_number_ STRAKE_GUARDED_BY(latch_) = doorbell_number;
  Latencies waits_ STRAKE_GUARDED_BY(latch_);
  std::uint64_t held_ STRAKE_GUARDED_BY(latch_) = 0;  // In the backlog, ever.
};

Task::Task() : state_(absent) {}

void Task::wake() {
  if ((state_.fetch_or(reason::woken) & (any_reason | running | absent)) != 0) return;
  scheduler_->line_up(*this, Place::front);
}

void Task::continue_later(Work work) {
  const auto place = static_cast<Place>(work);
  const std::uint16_t line = waits_at(place);
  if ((state_ & absent) != 0 || (state_.fetch_or(line) & line) != 0) return;
  scheduler_->line_up(*this, place);
}

bool Task::worker_is_crowded() { return Scheduler::is_crowded(); }

void Task::watch(int descriptor) {
  descriptor_ = descriptor;
  scheduler_->watch(*this);
}

void Task::leave() {
  if ((state_.fetch_or(absent) & absent) == 0) scheduler_->remove(*this);
}

Workers::Workers(std::size_t count, Alarm& alarm) {
  std::optional<std::size_t> reserve;
  if (net::has_cpu_set_aside()) reserve = count++;
  scheduler_ = std::make_unique<Scheduler>(count, reserve, alarm);
  try {
    for (std::size_t number = 0; number < count; ++number) {
      threads_.push_back(net::start_thread("strake-net", [this, number, reserve, &alarm] {
        if (number == reserve) net::move_to_cpu_set_aside();
        alarm.guard([&] { scheduler_->serve(number); });
      }));
    }
  } catch (...) {
    stop();
    throw;
  }
}

Workers::~Workers() { stop(); }

void Workers::stop() {
  scheduler_->stop();
  threads_.clear();
}

void Workers::add(const std::shared_ptr<Task>& task) { scheduler_->add(task); }

Latencies Workers::waits() const { return scheduler_->waits(); }

LineFigures Workers::backlog() const { return scheduler_->backlog(); }

}  // namespace strake::server
