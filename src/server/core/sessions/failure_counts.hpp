#pragma once
#include <array>
#include <atomic>

#include "protocol/replies.hpp"

namespace strake::core {

// Counts the failures that clients are told of, by the error that each becomes. Thread-safe.
class FailureCounts {
 public:
  static constexpr std::array causes{
      "already_exists", "claim_lost",     "claimed",         "conflict",          "corrupt",
      "denied",         "limit_exceeded", "misuse",          "history_discarded", "not_found",
      "storage_full",   "unavailable",    "snapshot_expired"};

  // `limited` says that its pages may be forbidden.
  void note(const protocol::ServerMessage& message, bool limited);
  [[nodiscard]] std::vector<std::pair<const char*, std::uint64_t>> all() const;

 private:
  void add(protocol::Cause cause);

  std::array<std::atomic<std::uint64_t>, causes.size()> counts_{};
};

}  // namespace strake::core
