#pragma once
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/containers.hpp"
#include "base/latencies.hpp"
#include "base/line_figures.hpp"
#include "protocol/replies.hpp"
#include "store/accounts.hpp"

namespace strake {
class Snapshot;
class Store;
}  // namespace strake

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
  using Links = HashMap<std::string, Link>;  // By the client's address.

  // What an operator should act on. Whatever a user has named must be in double quotes, by which
  // /health leaves it out.
  std::vector<std::string> problems;
  std::vector<std::string> notes;  // What an operator should know, though the server is healthy.
  Latencies flushes;
  Latencies worker_waits;  // Of requests that have arrived, until a worker takes them up.
  LineFigures fresh_work;  // That has given way to begun work.
  std::vector<Threads> threads;
  // It takes a system call for each client. Only the reply to a client's request may call it.
  std::function<Links()> measure_links;
  std::optional<Archive> archive;
  std::string metrics_address;
  std::uint64_t resident_bytes = 0;
  std::map<std::string, std::uint64_t> free_bytes;  // On the disks of the store's folders.
  std::optional<Duration> backup_age;
};

// What the core needs from the process around it: health figures, credentials, the time of day, and
// a place to report problems. It is never called under the core's latch.
class HostServices {
 public:
  virtual ~HostServices() = default;
  [[nodiscard]] virtual HostReport report() = 0;
  // For a backup that is beginning at that state. Throws Error.
  [[nodiscard]] virtual protocol::Credentials credentials(const Store& store,
                                                          const Snapshot& state) = 0;
  // Waits until the change is durable, and then for `lease`. Gives GrantsChanged or a Failure.
  [[nodiscard]] virtual protocol::Reply change_grants(const NotedGrantChange& change,
                                                      Duration lease) = 0;
  [[nodiscard]] virtual std::chrono::system_clock::time_point time_of_day() const = 0;
  // A backup is about to take its snapshot.
  virtual void before_backup() = 0;
  // A backup of that commit is whole and durable.
  virtual void on_backup(CommitNumber commit) = 0;
  // A client was told that stored data is damaged.
  virtual void on_damage(const std::string& message) = 0;
  // A client's request has read from the disk, or has failed to.
  virtual void on_read(const std::optional<std::string>& failure) = 0;
  // A line for the log. It must not wait.
  virtual void on_slow_commit(const std::string& line) = 0;
};

}  // namespace strake::core
