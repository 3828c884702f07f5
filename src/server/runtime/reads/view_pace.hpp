#pragma once
#include <array>
#include <condition_variable>
#include <functional>
#include <set>

#include "base/mutex.hpp"
#include "base/time.hpp"

namespace strake::server {

// Throttles the disk reads of scans and long views, while the cleaner is behind or after they have
// delayed other reads. They then go one at a time, each followed by a pause three times as long.
// One brief stall does not start this, nor does a disk that is as slow without them. Thread-safe.
class ViewPace {
 public:
  explicit ViewPace(std::function<bool()> cleaner_behind) : behind_(std::move(cleaner_behind)) {}

  // When a request that comes now must stop giving way, lest it time out. That is later for more
  // pages and for bulk readers, so that checks cannot fill the disk's queue by coming due.
  [[nodiscard]] static Time due_for(std::size_t pages, bool bulk);
  void take_turn(const std::function<void()>& read, std::size_t pages = 1, Time due = Time::max());
  // For any other read of the disk, which has just ended.
  void note_urgent_read(Duration took, std::size_t pages = 1);
  // Nobody waits from now on.
  void stop();

 private:
  // How long the disk has lately taken for a request, with no view's read beside it.
  class UsualTimes {
   public:
    void note(std::size_t pages, Duration took, Time now);
    // Zero if that is not known.
    [[nodiscard]] Duration of(std::size_t pages, Time now) const;

   private:
    struct Usual {
      Duration took{};
      Time expires;
    };
    [[nodiscard]] std::size_t class_of(std::size_t pages) const;
    std::array<Usual, 8> by_size_;
  };

  const std::function<bool()> behind_;
  Mutex mutex_;
  std::condition_variable changed_;
  unsigned reading_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t begun_ STRAKE_GUARDED_BY(mutex_) = 0;
  Time last_ended_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t tickets_ STRAKE_GUARDED_BY(mutex_) = 0;  // Turns go in the order of arrival.
  std::set<std::uint64_t> waiting_ STRAKE_GUARDED_BY(mutex_);
  UsualTimes usual_ STRAKE_GUARDED_BY(mutex_);
  Time rested_ STRAKE_GUARDED_BY(mutex_);
  Time held_up_until_ STRAKE_GUARDED_BY(mutex_);  // When the last slow read ended.
  // When quick reads will have made up for the slow ones.
  Time made_up_at_ STRAKE_GUARDED_BY(mutex_);
  Time yielding_until_ STRAKE_GUARDED_BY(mutex_);
  bool stopped_ STRAKE_GUARDED_BY(mutex_) = false;
};

}  // namespace strake::server
