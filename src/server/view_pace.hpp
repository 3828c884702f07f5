#pragma once
#include <condition_variable>
#include <functional>
#include <mutex>

#include "base/time.hpp"

namespace strake::server {

// Has the reads of scans and long views give way, while the cleaner is behind or after they have
// held up another read. They then take turns, and after each the disk is left alone for three times
// as long. Thread-safe.
class ViewPace {
 public:
  explicit ViewPace(std::function<bool()> cleaner_behind) : behind_(std::move(cleaner_behind)) {}

  void take_turn(const std::function<void()>& read);
  // For any other read of the disk.
  void note_urgent_read(Duration took);
  // Nobody waits from now on.
  void stop();

 private:
  const std::function<bool()> behind_;
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable changed_;
  unsigned reading_ = 0;
  std::uint64_t tickets_ = 0;  // Turns go in the order of arrival.
  std::uint64_t serving_ = 0;
  Time rested_;
  Time yielding_until_;
  bool stopped_ = false;
};

}  // namespace strake::server
