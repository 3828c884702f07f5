#pragma once
#include <array>
#include <atomic>
#include <bitset>
#include <deque>
#include <memory>
#include <vector>

#include "base/latch.hpp"

namespace strake::storage {

// Lets readers follow pointers without a lock, by freeing nothing that one of them may still hold.
// Nobody waits for anybody. Thread-safe.
//
// 1. A reader loads and uses such a pointer only within a Reading.
// 2. A writer unlinks an object before it retires it.
// 3. The object is freed once each count of readers has been seen at zero since then.
class Reclaimer {
 public:
  struct Object {
    virtual ~Object() = default;
  };

  class Reading {
   public:
    explicit Reading(const Reclaimer& reclaimer) : count_(reclaimer.own_count()) { ++count_; }
    Reading(const Reading&) = delete;
    Reading& operator=(const Reading&) = delete;
    ~Reading() { --count_; }

   private:
    std::atomic<std::uint32_t>& count_;
  };

  void retire(std::unique_ptr<Object> object);
  // Frees what it can.
  void collect();

 private:
  // Threads take the counts in turn, so each nearly always has a cache line to itself.
  static constexpr std::size_t counts = 64;
  struct alignas(64) Count {
    std::atomic<std::uint32_t> readers = 0;
  };
  struct Batch {
    std::vector<std::unique_ptr<Object>> objects;
    std::bitset<counts> seen_at_zero;
  };

  [[nodiscard]] std::atomic<std::uint32_t>& own_count() const {
    static std::atomic<std::size_t> threads = 0;
    thread_local const std::size_t own = threads++ % counts;
    return counts_[own].readers;
  }

  mutable std::array<Count, counts> counts_;
  Latch latch_;
  Batch newest_ STRAKE_GUARDED_BY(latch_);
  std::deque<Batch> waiting_ STRAKE_GUARDED_BY(latch_);
};

}  // namespace strake::storage
