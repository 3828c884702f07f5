#include "sim/scheduler.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/steps.hpp"

namespace strake::sim {
namespace {

constexpr std::int64_t million = 1'000'000;
constexpr std::uint64_t most_events = 50 * million;

}  // namespace

void Scheduler::post(Duration delay, Action action, Machine* machine) {
  check(++posted_ < most_events, "a simulation does not spin");
  events_.push_back({now_ + delay, posted_, machine, std::move(action)});
  std::ranges::push_heap(events_, std::less{});
}

void Scheduler::run_one() {
  std::ranges::pop_heap(events_, std::less{});
  Event event = std::move(events_.back());
  events_.pop_back();
  now_ = std::max(now_, event.at);
  if (event.machine != nullptr && event.machine->paused_) {
    event.machine->overdue_.push_back(std::move(event.action));
  } else {
    event.action();
  }
}

std::shared_ptr<Task> Scheduler::spawn(Machine& machine, Action body) {
  auto task = std::make_shared<Task>();
  task->number = ++tasks_;
  task->machine = &machine;
  task->fiber.emplace(std::move(body));
  ++running_tasks_;
  wake(task, 0, {});
  return task;
}

std::function<void(Duration)> Scheduler::waker() {
  return [this, task = current_, wakings = current_->wakings](Duration delay) {
    wake(task, wakings, delay);
  };
}

void Scheduler::wake(const std::shared_ptr<Task>& task, std::uint64_t wakings, Duration delay) {
  if (task->wakings != wakings) return;
  Action resume = [this, task, wakings] {
    if (task->wakings != wakings) return;
    ++task->wakings;
    if (task == main_) return;
    current_ = task;
    in_task_ = this;
    steps_at_resume_ = steps_taken;
    task->fiber->resume();
    task->steps += steps_taken - steps_at_resume_;
    in_task_ = nullptr;
    current_ = main_;
    if (task->done()) --running_tasks_;
  };
  post(delay, std::move(resume), task->machine);
}

std::uint64_t Scheduler::steps_of_task() const {
  return current_->steps + steps_taken - steps_at_resume_;
}

void Scheduler::suspend() {
  if (current_ != main_) return current_->fiber->suspend();
  check(!std::exchange(main_waits_, true), "an action does not wait");
  for (const std::uint64_t before = main_->wakings; main_->wakings == before;) run_one();
  main_waits_ = false;
}

void Scheduler::sleep(Duration span) {
  if (events_.empty() || events_.front().at > now_ + span) {  // Nothing else can run first.
    check(++posted_ < most_events, "a simulation does not spin");
    now_ += span;
    ++current_->wakings;
    return;
  }
  wake(current_, current_->wakings, span);
  suspend();
}

void Scheduler::maybe_preempt() {
  Scheduler* const self = in_task_;
  if (self == nullptr || self->preemption_odds == 0) return;
  if (self->dice_.below(self->preemption_odds) == 0) {
    self->sleep(self->dice_.scale(1us, self->longest_preemption));
  }
}

void Scheduler::await_release(const void* latch) {
  newest_->awaiting_latches_.emplace_back(latch, newest_->waker());
  newest_->suspend();
}

void Scheduler::note_release(const void* latch) {
  if (newest_ == nullptr) return;
  std::erase_if(newest_->awaiting_latches_, [&](const auto& waiter) {
    if (waiter.first == latch) waiter.second({});
    return waiter.first == latch;
  });
}

bool Scheduler::wait_until(const std::function<bool()>& holds, Duration limit) {
  const Duration start = now_;
  while (!holds()) {
    if (now_ - start >= limit) return false;
    sleep(20us + (now_ - start) / 64);
  }
  return true;
}

Machine::Machine(Scheduler& scheduler, std::string name, std::int64_t drift_ppm)
    : scheduler_(scheduler),
      name_(std::move(name)),
      boot_(scheduler.dice().scale(1s, 1000h)),
      drift_ppm_(drift_ppm) {}

Time Machine::now() const {
  return Time(boot_ + scheduler_.now() + scheduler_.now() * drift_ppm_ / million);
}

Duration Machine::until(Time deadline) const {
  if (deadline <= now()) return {};
  return std::min<Duration>(deadline - now(), 1h) * million / (million + drift_ppm_) + 2ns;
}

void Machine::pause() {
  scheduler_.trace("{} freezes", name_);
  paused_ = true;
}

void Machine::resume() {
  if (!std::exchange(paused_, false)) return;
  scheduler_.trace("{} thaws", name_);
  for (Action& action : std::exchange(overdue_, {})) {
    post(Duration(scheduler_.dice().below(10'000)), std::move(action));
  }
}

void Signal::wait(Duration limit) {
  waiters_.push_back(scheduler_.waker());
  scheduler_.sleep(limit);
}

void Signal::notify(Duration latency) {
  for (const auto& wake : std::exchange(waiters_, {})) {
    wake(latency == Duration{} ? latency : scheduler_.dice().scale(1ns, latency));
  }
}

}  // namespace strake::sim
