#include "runtime/threads/workers.hpp"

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
#include "net/threads.hpp"

namespace strake::server {
namespace {

// What a worker's epoll tells of, besides tasks.
constexpr std::uint64_t doorbell_number = 0;
constexpr std::uint64_t hang_ups_number = 1;
constexpr std::uint64_t first_task_number = 2;

// News that a worker has taken is hidden from the others, so it takes little at a time.
constexpr std::size_t most_events = 4;
// For each unit of time that tasks behind get, those in front get up to this many.
constexpr int front_weight = 4;

// With this many tasks waiting behind, or news left over twice running, a worker is crowded.
constexpr std::size_t crowd = 8;

// A task's state is its pending reasons, and these.
constexpr std::uint8_t running = 32;
constexpr std::uint8_t waits_behind = 64;
constexpr std::uint8_t absent = 128;
constexpr std::uint8_t any_reason = running - 1;

Reasons reasons_in(const epoll_event& event) {
  Reasons reasons = 0;
  if ((event.events & EPOLLIN) != 0) reasons |= reason::readable;
  if ((event.events & EPOLLOUT) != 0) reasons |= reason::writable;
  if ((event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) {
    reasons |= reason::readable | reason::writable | reason::hung_up;
  }
  return reasons;
}

void add_to(const Descriptor& epoll, int descriptor, std::uint32_t events, std::uint64_t number) {
  epoll_event event{.events = events, .data = {.u64 = number}};
  if (epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot watch a connection");
  }
}

struct WaitingTask {
  std::shared_ptr<Task> task;
  Time since;
};

// It has no task if none waits.
WaitingTask pop_first(std::deque<WaitingTask>& line) {
  if (line.empty()) return {};
  WaitingTask first = std::move(line.front());
  line.pop_front();
  return first;
}

}  // namespace

Descriptor own_descriptor(int number, const char* failure) {
  if (number < 0) throw std::system_error(errno, std::generic_category(), failure);
  return Descriptor(number);
}

// The tasks whose work has yet to begin. All workers serve this one line: a busy worker finds news
// before a sleeping one has woken, so it would hoard them in a line of its own (journal/84).
class FreshWork {
 public:
  void push(WaitingTask waiting) {
    const Latched hold(latch_);
    line_.push_back(std::move(waiting));
    size_ = line_.size();
  }

  [[nodiscard]] WaitingTask pop() {
    if (size_ == 0) return {};
    const Latched hold(latch_);
    WaitingTask first = pop_first(line_);
    size_ = line_.size();
    return first;
  }

  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  Latch latch_;
  std::deque<WaitingTask> line_ STRAKE_GUARDED_BY(latch_);
  std::atomic<std::size_t> size_ = 0;
};

// One thread, the tasks that it watches, and the order in which it gives them turns. A task may be
// in line at both of its workers. Whichever comes to it first takes its reasons.
class Worker {
 public:
  enum class Place : std::uint8_t { front, behind, backlog };

  Worker(FreshWork& backlog, SharedLatencies& waits, Alarm& alarm)
      : backlog_(backlog), waits_(waits), alarm_(alarm) {
    add_to(epoll_, doorbell_.get(), EPOLLIN | EPOLLET, doorbell_number);
    add_to(epoll_, hang_ups_.get(), EPOLLIN, hang_ups_number);
  }

  void add(const std::shared_ptr<Task>& task) {
    const Latched hold(latch_);
    tasks_[task->number_] = task;
  }

  // The kernel tells a socket's workers in the order that they began to watch, until one was
  // asleep.
  void watch(const Task& task) {
    add_to(epoll_, task.descriptor_, EPOLLIN | EPOLLOUT | EPOLLET | EPOLLEXCLUSIVE, task.number_);
    // An exclusive watch cannot ask for this.
    if (task.home_ == this) add_to(hang_ups_, task.descriptor_, EPOLLRDHUP | EPOLLET, task.number_);
  }

  void remove(Task& task) {
    const auto kept = task.shared_from_this();  // It is not destroyed under the latch.
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, task.descriptor_, nullptr);
    if (task.home_ == this) epoll_ctl(hang_ups_.get(), EPOLL_CTL_DEL, task.descriptor_, nullptr);
    const Latched hold(latch_);
    tasks_.erase(task.number_);
  }

  // Puts the task in line where it will have its turn soonest. If both of its workers are busy,
  // either may be for long.
  static void line_up(Task& task, Place place) {
    if (&task == running_here) return on_this_thread->post(task, place);
    if (task.home_->asleep_) return task.home_->post(task, place);
    const bool both = !task.deputy_->asleep_ && task.deputy_ != task.home_;
    task.deputy_->post(task, place);
    if (both) task.home_->post(task, place);
  }

  void post(Task& task, Place place) {
    latch_.lock();
    line(place).push_back({task.shared_from_this(), LeaseClock::now()});
    const bool was_asleep = asleep_.exchange(false);
    latch_.unlock();
    if (was_asleep) ring();
  }

  // Says whether it was asleep.
  bool rouse() {
    if (!asleep_) return false;
    latch_.lock();
    const bool was_asleep = asleep_.exchange(false);
    latch_.unlock();
    if (was_asleep) ring();
    return was_asleep;
  }

  [[nodiscard]] static bool is_crowded() { return on_this_thread->crowded_; }

  // The thread's life.
  void serve() {
    on_this_thread = this;
    Duration owed{};  // To the tasks behind. Less than nothing if they have had more than that.
    while (const std::optional<std::size_t> in_front = take_news()) {
      const Time began = last_look_;
      for (std::size_t turns = 0; turns < *in_front && give_turn(Place::front);) ++turns;
      Time now = LeaseClock::now();
      owed = *in_front == 0 ? Duration(1) : owed + (now - began) / front_weight;
      while (owed > Duration::zero()) {
        const bool may_begin = *in_front == 0 || now >= fresh_due_;
        if (!(may_begin ? give_spare_turn() : give_turn(Place::behind))) owed = {};
        const Time before = std::exchange(now, LeaseClock::now());
        owed -= now - before;
      }
    }
  }

  void stop() {
    {
      const Latched hold(latch_);
      stopping_ = true;
    }
    ring();
  }

 private:
  using Events = std::array<epoll_event, most_events>;

  static std::span<const epoll_event> wait(const Descriptor& epoll, Events& events, bool sleeps) {
    const int count = epoll_wait(epoll.get(), events.data(), events.size(), sleeps ? -1 : 0);
    return std::span(events).first(std::max(count, 0));
  }

  std::deque<WaitingTask>& line(Place place) STRAKE_REQUIRES(latch_) {
    return place == Place::front ? front_ : behind_;
  }

  // Says how many tasks wait in front, or nothing if the worker must stop.
  std::optional<std::size_t> take_news() {
    latch_.lock();
    // In this order, either it sees a task join the backlog, or that task sees it asleep.
    asleep_ = front_.empty() && behind_.empty() && !stopping_;
    if (backlog_.size() > 0) asleep_ = false;
    const bool sleeps = asleep_;
    latch_.unlock();

    Events events;  // NOLINT(*-member-init): the kernel fills it.
    const auto news = wait(epoll_, events, sleeps);

    const Latched hold(latch_);
    asleep_ = false;
    // News that nobody was waiting for came at some time since the last look.
    const Time now = LeaseClock::now();
    const Time came = sleeps ? now : now - (now - last_look_) / 2;
    last_look_ = now;
    note(news, came);
    const bool was_full = std::exchange(full_, news.size() == most_events);
    crowded_ = (was_full && full_) || behind_.size() + backlog_.size() >= crowd;
    return stopping_ ? std::nullopt : std::optional(front_.size());
  }

  void note(std::span<const epoll_event> news, Time came) STRAKE_REQUIRES(latch_) {
    for (const epoll_event& event : news) {
      if (const std::uint64_t number = event.data.u64; number == hang_ups_number) {
        Events events;  // NOLINT(*-member-init)
        note(wait(hang_ups_, events, false), came);
      } else if (const auto* task = find_in(tasks_, number)) {
        if (((*task)->state_.fetch_or(reasons_in(event)) & running) == 0)
          front_.push_back({*task, came});
      }
    }
  }

  // The two lines behind alternate, so the rest of a long reply does not wait out the backlog.
  bool give_spare_turn() {
    std::swap(spare_order_[0], spare_order_[1]);
    return give_turn(spare_order_[0]) || give_turn(spare_order_[1]);
  }

  WaitingTask take_first(Place place) {
    if (place == Place::backlog) {
      fresh_due_ = LeaseClock::now() + Workers::fresh_work_interval;
      return backlog_.pop();
    }
    const Latched hold(latch_);
    return pop_first(line(place));
  }

  // Says whether any task waited there.
  bool give_turn(Place place) {
    const auto [task, since] = take_first(place);
    if (!task) return false;
    const Reasons reasons = begin_turn(*task, place);
    if (reasons == 0) return true;
    if (place == Place::front) waits_.add(LeaseClock::now() - since);
    running_here = task.get();
    alarm_.guard([&] { task->run(reasons); });
    running_here = nullptr;
    if ((task->state_.fetch_and(~running) & any_reason) != 0) post(*task, Place::front);
    return true;
  }

  // Takes its reasons. There are none if it has left, or if another worker is running it, who will
  // then give it another turn.
  static Reasons begin_turn(Task& task, Place place) {
    for (std::uint8_t was = task.state_;;) {
      if (place != Place::front && (was & waits_behind) == 0) return 0;
      const std::uint8_t now = place != Place::front ? (was & ~waits_behind) | reason::spare : was;
      const Reasons reasons = (now & (running | absent)) == 0 ? now & any_reason : 0;
      const std::uint8_t next = reasons != 0 ? (now & ~reasons) | running : now;
      if (task.state_.compare_exchange_weak(was, next)) return reasons;
    }
  }

  void ring() const { eventfd_write(doorbell_.get(), 1); }

  static inline thread_local Worker* on_this_thread = nullptr;
  static inline thread_local const Task* running_here = nullptr;

  FreshWork& backlog_;
  SharedLatencies& waits_;
  Alarm& alarm_;
  const Descriptor epoll_ = own_descriptor(epoll_create1(EPOLL_CLOEXEC), "cannot start a worker");
  const Descriptor hang_ups_ =
      own_descriptor(epoll_create1(EPOLL_CLOEXEC), "cannot start a worker");
  const Descriptor doorbell_ = own_descriptor(eventfd(0, EFD_CLOEXEC), "cannot start a worker");
  Time last_look_ = LeaseClock::now();  // Belongs to its thread, as do the next four.
  bool full_ = false;                   // That look may have left some news.
  bool crowded_ = false;
  Time fresh_due_;
  std::array<Place, 2> spare_order_{Place::behind, Place::backlog};

  alignas(64) Latch latch_;
  std::atomic<bool> asleep_ = false;  // Changes under the latch.
  bool stopping_ STRAKE_GUARDED_BY(latch_) = false;
  std::deque<WaitingTask> front_ STRAKE_GUARDED_BY(latch_);
  std::deque<WaitingTask> behind_ STRAKE_GUARDED_BY(latch_);
  HashMap<std::uint64_t, std::shared_ptr<Task>> tasks_ STRAKE_GUARDED_BY(latch_);
};

Task::Task() : state_(absent) {}

void Task::wake() {
  if ((state_.fetch_or(reason::woken) & (reason::woken | running | absent)) != 0) return;
  Worker::line_up(*this, Worker::Place::front);
}

void Task::continue_later(Work work) {
  if ((state_ & absent) != 0 || (state_.fetch_or(waits_behind) & waits_behind) != 0) return;
  work == Work::begun ? Worker::line_up(*this, Worker::Place::behind) : workers_->postpone(*this);
}

bool Task::worker_is_crowded() { return Worker::is_crowded(); }

void Task::watch(int descriptor) {
  descriptor_ = descriptor;
  home_->watch(*this);
  if (deputy_ != home_) deputy_->watch(*this);
}

void Task::leave() {
  if ((state_.fetch_or(absent) & absent) != 0) return;
  home_->remove(*this);
  if (deputy_ != home_) deputy_->remove(*this);
}

Workers::Workers(std::size_t count, Alarm& alarm) : backlog_(std::make_unique<FreshWork>()) {
  try {
    while (workers_.size() < count) {
      Worker& worker = *workers_.emplace_back(std::make_unique<Worker>(*backlog_, waits_, alarm));
      threads_.push_back(net::start_thread(
          "strake-net", [&worker, &alarm] { alarm.guard([&] { worker.serve(); }); }));
    }
  } catch (...) {
    stop();
    throw;
  }
}

Workers::~Workers() { stop(); }

void Workers::stop() {
  for (const auto& worker : workers_) worker->stop();
  threads_.clear();
}

void Workers::postpone(Task& task) {
  backlog_->push({task.shared_from_this(), LeaseClock::now()});
  for (const auto& worker : workers_) {
    if (worker->rouse()) return;
  }
}

void Workers::add(const std::shared_ptr<Task>& task) {
  const std::size_t turn = added_++;
  const std::size_t count = workers_.size();
  task->workers_ = this;
  task->number_ = first_task_number + turn;
  task->home_ = workers_[turn % count].get();
  // One worker's tasks have all the others as deputies, in turn.
  const std::size_t apart = count > 1 ? 1 + turn / count % (count - 1) : 0;
  task->deputy_ = workers_[(turn + apart) % count].get();
  task->home_->add(task);
  task->deputy_->add(task);
  task->state_ = 0;
}

}  // namespace strake::server
