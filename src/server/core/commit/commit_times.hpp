#pragma once
#include <optional>
#include <string>

#include "base/latencies.hpp"
#include "core/sessions/sessions.hpp"
#include "core/transactions/transaction.hpp"

namespace strake::core {

// Keeps account of what commits wait for.
class CommitTimes {
 public:
  // One whose waits at the server add up to this is slow.
  static constexpr Duration slow = std::chrono::milliseconds(100);
  static constexpr Duration between_lines = std::chrono::seconds(1);

  struct Histograms {
    Latencies locks;
    Latencies callbacks;
    Latencies room;
    Latencies log;
    Latencies whole;
  };

  explicit CommitTimes(const Sessions& sessions) : sessions_(sessions) {}

  // Ends the timeline of a transaction that has committed, and gives what its client is told.
  [[nodiscard]] protocol::CommitWaits record(Transaction& transaction, CommitNumber commit,
                                             Time now);
  // For the server's log. It tells of a slow commit, unless another had a line just before.
  [[nodiscard]] std::optional<std::string> take_line() { return std::exchange(line_, {}); }

  [[nodiscard]] const Histograms& histograms() const { return histograms_; }
  [[nodiscard]] std::uint64_t slow_commits() const { return slow_commits_; }

 private:
  const Sessions& sessions_;
  Histograms histograms_;
  std::uint64_t slow_commits_ = 0;
  std::uint64_t unlogged_ = 0;  // Of those, since the last line.
  Time next_line_ = Time::min();
  std::optional<std::string> line_;
};

}  // namespace strake::core
