#pragma once
#include <optional>
#include <string>
#include <vector>

#include "base/containers.hpp"
#include "base/latencies.hpp"
#include "protocol/replies.hpp"

namespace strake::core {

struct HostReport {
  struct Archive {
    CommitNumber through = 0;
    std::uint64_t gaps = 0;
  };

  struct Threads {
    std::string kind;
    std::size_t count = 0;
    Duration running{};
    Duration runnable{};  // Waiting for a CPU.
  };
  struct Link {
    std::uint64_t bytes_received = 0;
    std::uint64_t bytes_sent = 0;
    Duration round_trip{};
  };

  std::vector<std::string> problems;  // What an operator should act on.
  Latencies flushes;
  Latencies worker_waits;  // Of requests that have arrived, until a worker takes them up.
  std::vector<Threads> threads;
  HashMap<std::string, Link> links;  // By the client's address.
  std::optional<Archive> archive;
  std::string metrics_address;
};

// What only the host knows. It is never asked under the core's latch.
class Premises {
 public:
  virtual ~Premises() = default;
  [[nodiscard]] virtual HostReport report() = 0;
  // For a backup that is beginning. Throws Error.
  [[nodiscard]] virtual protocol::Credentials credentials() = 0;
  [[nodiscard]] virtual std::chrono::system_clock::time_point time_of_day() = 0;
  // A backup of `commit` is whole, and on its disk.
  virtual void on_backup(CommitNumber commit) = 0;
  // A client was told that stored data is damaged or cannot be read.
  virtual void on_damage(const std::string& message) = 0;
  // A line for the log. It must not wait.
  virtual void on_slow_commit(const std::string& line) = 0;
};

}  // namespace strake::core
