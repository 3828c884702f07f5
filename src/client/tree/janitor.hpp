#pragma once
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <thread>

#include "tree/upkeep.hpp"

namespace strake::tree {

// Does a connection's chores on a thread of its own, so that a commit returns without them. The
// thread exists only while there are some. It comes back to leaves that others were using.
class Janitor {
 public:
  using StartThread = std::function<std::jthread(std::function<void()>)>;

  // Gives the client a janitor, which ends just before it does.
  [[nodiscard]] static std::shared_ptr<client::Client> employ(
      std::unique_ptr<client::Client> client, StartThread start);
  // Null if the client has none, as in the simulator.
  [[nodiscard]] static Janitor* of(const std::shared_ptr<client::Client>& client);

  Janitor(client::Client& client, StartThread start) : client_(client), start_(std::move(start)) {}
  // Finishes the chores that it has not tried yet, for a short while.
  ~Janitor();

  // False if it is too far behind or can have no thread or memory. Thread-safe, as is the next.
  [[nodiscard]] bool take(std::span<const Chore> chores) noexcept;
  // Waits until it has done all its chores, or has given up on them.
  void await_rest();

 private:
  struct Deleter;

  void work();
  // Waits until some chores are due, and gives them in groups to try together. None at the end.
  [[nodiscard]] std::vector<std::vector<Chore>> next_groups(std::unique_lock<std::mutex>& lock);

  client::Client& client_;
  const StartThread start_;
  const pid_t process_ = getpid();
  std::atomic<bool> abandoned_ = false;

  std::mutex mutex_;  // Guards the rest.
  std::condition_variable changed_;
  std::vector<Chore> fresh_;
  std::vector<Chore> put_off_;
  std::chrono::steady_clock::time_point retry_at_;
  unsigned retries_ = 0;  // Since it was last given chores.
  bool working_ = false;
  bool closing_ = false;
  std::jthread thread_;
};

// Leaves a committed transaction's chores to the client's janitor. It does them itself if they are
// urgent, or the janitor cannot.
void delegate(const std::shared_ptr<client::Client>& client, std::vector<Chore> chores) noexcept;

}  // namespace strake::tree
