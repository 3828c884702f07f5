#pragma once
#include <algorithm>
#include <cstdint>
#include <utility>

#include "store/plan.hpp"

namespace strake::storage {

// What the log has earned the cleaner, less what it has written, compaction included. The bound on
// credit keeps bursts short, and the one on debt keeps a hurry from holding up what follows it.
class WriteAccount {
 public:
  WriteAccount(const StoreOptions& options, std::uint64_t logged)
      : bound_(4.0 * options.batch_bytes), logged_(logged) {}

  // Takes the running totals of the log and the page file. Says whether another write is earned.
  bool settle(const Plan& plan, std::uint64_t logged, std::uint64_t written) {
    credit_ += (logged - std::exchange(logged_, logged)) * plan.page_bytes_per_log_byte;
    credit_ -= written - std::exchange(written_, written);
    credit_ = std::clamp(credit_, -bound_, bound_);
    return credit_ >= plan.write_bytes;
  }

  // The log's total when last settled.
  [[nodiscard]] std::uint64_t logged() const { return logged_; }

 private:
  double bound_;
  double credit_ = 0;
  std::uint64_t logged_;
  std::uint64_t written_ = 0;
};

}  // namespace strake::storage
