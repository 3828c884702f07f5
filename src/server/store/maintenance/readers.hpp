#pragma once
#include <atomic>
#include <cstdint>

namespace strake::storage {

// The threads that are reading images in the course of a job. A bad sector can keep one there for
// many seconds, during which it moves no room. Thread-safe.
class Readers {
 public:
  // Counts the caller for as long as `read()` takes.
  template <class Read>
  auto count_during(Read read) {
    const Reading reading(*this);
    return read();
  }
  [[nodiscard]] unsigned count() const { return count_; }
  // It changes before the count falls.
  [[nodiscard]] std::uint64_t reads_ended() const { return reads_ended_; }

 private:
  class Reading {
   public:
    explicit Reading(Readers& readers) : readers_(readers) { ++readers_.count_; }
    Reading(const Reading&) = delete;
    Reading& operator=(const Reading&) = delete;
    ~Reading() {
      ++readers_.reads_ended_;
      --readers_.count_;
    }

   private:
    Readers& readers_;
  };

  std::atomic<unsigned> count_ = 0;
  std::atomic<std::uint64_t> reads_ended_ = 0;
};

}  // namespace strake::storage
