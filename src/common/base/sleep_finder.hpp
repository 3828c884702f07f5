#pragma once
#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/time.hpp"

namespace strake {

// For a counter that may stop while the machine sleeps. It takes each leap of the time of day for
// such a sleep, and adds it to the counter. So no read lease outlasts one. A leap counts for no
// more than that needs, since it may only be the setting of the clock. Any thread may use it.
class SleepFinder {
 public:
  static constexpr Duration least_leap = std::chrono::milliseconds(10);
  static constexpr Duration most_counted = std::chrono::seconds(1);

  // Read in this order, so that a pause between the two looks like no sleep.
  struct Reading {
    Duration time_of_day{};
    Duration counter{};
  };

  explicit SleepFinder(Reading first) : lead_(first.time_of_day - first.counter) {}

  // `read` gives a Reading.
  template <class Read>
  [[nodiscard]] Duration now(Read read) {
    Reading reading = read();
    if (std::chrono::abs(leap_in(reading)) >= least_leap) {
      const std::scoped_lock lock(mutex_);
      reading = read();
      slept_ = slept_.load() + std::clamp(leap_in(reading), Duration(), most_counted);
      lead_ = reading.time_of_day - reading.counter;  // Whoever sees this sees that.
    }
    return reading.counter + slept_.load();
  }

 private:
  [[nodiscard]] Duration leap_in(const Reading& reading) const {
    return reading.time_of_day - reading.counter - lead_.load();
  }

  std::mutex mutex_;
  std::atomic<Duration> lead_;  // Of the time of day over the counter.
  std::atomic<Duration> slept_{};
};

}  // namespace strake
