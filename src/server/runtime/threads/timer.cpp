#include "runtime/threads/timer.hpp"

#include <sys/timerfd.h>

namespace strake::server {

std::shared_ptr<Timer> Timer::start(Workers& workers, std::function<void()> ring) {
  auto timer = std::make_shared<Timer>(std::move(ring));
  workers.add(timer);
  timer->watch(timer->clock_.get());
  return timer;
}

Timer::Timer(std::function<void()> ring)
    : clock_(own_descriptor(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), "cannot make a timer")),
      ring_(std::move(ring)) {}

void Timer::set(Time due) {
  if (due >= due_.load()) return;
  const Latched hold(setting_);
  if (due >= due_.load()) return;
  due_ = due;
  constexpr std::chrono::seconds second{1};
  const Duration at = std::max(due.time_since_epoch(), Duration(1));  // Zero would mean never.
  const itimerspec when{.it_value = {at / second, (at % second).count()}};
  timerfd_settime(clock_.get(), TFD_TIMER_ABSTIME, &when, nullptr);
}

void Timer::stop() {
  leave();
  const MutexLock lock(ringing_);
  ring_ = nullptr;
}

void Timer::run(Reasons /*reasons*/) {
  {
    const Latched hold(setting_);
    if (LeaseClock::now() < due_.load()) return;
    due_ = never;
  }
  const MutexLock lock(ringing_);
  if (ring_) ring_();
}

}  // namespace strake::server
