#pragma once
#include "bench/model/shape.hpp"
#include "bench/work/shared.hpp"
#include "bench/work/workload.hpp"

namespace strake::bench {

// One long read on one state: a design check, or a piece of the audit.
struct Tour {
  bool reads_tops = false;  // Before the blocks.
  std::uint32_t first_block = 0;
  std::uint32_t blocks = 1;  // It goes round the model if need be.
  // It ends by reading its start again, which must not have changed.
  bool returns = false;
  double rate = 0;  // Objects a second. Zero is no limit.
  // Past this time it hurries through its block and skips the rest.
  Clock::time_point until = Clock::time_point::max();
  Counter* objects_read = nullptr;
  bool audits = false;  // It also checks what the model has besides runs.
};

// Leads one attempt at a tour along its route, at its pace.
class Guide {
 public:
  Guide(const Tour& tour, const Shape& shape) : tour_(tour), shape_(shape) {}

  template <class Visit>
  void each_block(Visit visit) {
    for (std::uint32_t i = 0; i < tour_.blocks && (i == 0 || Clock::now() < tour_.until); ++i) {
      visit(shape_.block((tour_.first_block + i) % shape_.blocks()));
      pace();
    }
  }

  // Sleeps now and then, if the reader is ahead.
  void count(std::uint32_t objects) {
    unreported_ += objects;
    if (unreported_ >= 1000) pace();
  }

 private:
  void pace();

  const Tour& tour_;
  Shape shape_;
  Clock::time_point due_ = Clock::now();
  std::uint32_t unreported_ = 0;
};

}  // namespace strake::bench
