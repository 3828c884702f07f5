#pragma once
#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <mutex>
#include <vector>

#include <fmt/format.h>

namespace strake::driver {

// Times the log's forces, and notes what else the store was asking of the disk during each.
class ForceWatch {
 public:
  // A force counts under the first of these that it met.
  enum Work : std::uint8_t { sync, zeros, pages, reads, nothing };

  template <class Call>
  void during(Work work, Call call) {
    ++begun_[work];
    call();
    ++ended_[work];
  }

  template <class Call>
  void force(Call call) {
    std::array<std::uint64_t, nothing> ended_before{};
    std::ranges::copy(ended_, ended_before.begin());
    const auto start = std::chrono::steady_clock::now();
    call();
    const std::chrono::duration<double, std::milli> took = std::chrono::steady_clock::now() - start;
    std::size_t met = 0;
    while (met < nothing && begun_[met] == ended_before[met]) ++met;
    const std::lock_guard lock(mutex_);
    times_[met].push_back(took.count());
  }

  void forget() {
    const std::lock_guard lock(mutex_);
    times_ = {};
  }

  void report() {
    constexpr std::array names{"a sync", "log zeros", "page writes", "reads", "nothing"};
    const std::lock_guard lock(mutex_);
    for (std::size_t met = 0; auto& times : times_) {
      std::ranges::sort(times);
      if (!times.empty()) {
        fmt::print("{:7} forces met {}: p50 {:.2f}, p99 {:.2f} ms\n", times.size(), names[met],
                   times[times.size() / 2], times[times.size() * 99 / 100]);
      }
      ++met;
    }
  }

 private:
  std::array<std::atomic<std::uint64_t>, nothing> begun_{};
  std::array<std::atomic<std::uint64_t>, nothing> ended_{};
  std::mutex mutex_;  // Guards `times_`.
  std::array<std::vector<double>, nothing + 1> times_;
};

}  // namespace strake::driver
