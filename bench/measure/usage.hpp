#pragma once
#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

namespace strake::bench {

// What a thread or a process has used.
struct Usage {
  std::uint64_t cpu_ns = 0;
  std::uint64_t hand_offs = 0;  // Times that a thread went to sleep, and so had to be woken.
  std::uint64_t allocations = 0;
  std::optional<std::uint64_t> system_calls;
};

// A program that counts its allocations adds to this.
inline thread_local constinit std::uint64_t allocations_by_this_thread = 0;

// Counts the system calls of some threads, and of those that they start. While one exists, every
// system call on the machine costs a little more.
class SystemCallCounter {
 public:
  // Zero is the calling thread. Throws std::runtime_error if the kernel does not allow it.
  explicit SystemCallCounter(const std::vector<pid_t>& threads);
  SystemCallCounter(const SystemCallCounter&) = delete;
  SystemCallCounter& operator=(const SystemCallCounter&) = delete;
  ~SystemCallCounter();

  [[nodiscard]] std::uint64_t count() const;

 private:
  std::vector<int> events_;
};

// Measures stretches of the work of the thread that made it.
class ThreadMeter {
 public:
  // What a begin() or an end() makes, if system calls are counted.
  static constexpr std::uint64_t own_system_calls = 3;

  explicit ThreadMeter(bool counts_system_calls);

  void begin() { before_ = so_far(); }
  [[nodiscard]] Usage end() const;

 private:
  [[nodiscard]] Usage so_far() const;

  std::optional<SystemCallCounter> system_calls_;
  Usage before_;
};

// Measures the hand-offs and system calls of other processes on this machine.
class ProcessMeter {
 public:
  ProcessMeter(std::vector<pid_t> processes, bool counts_system_calls);

  // Since it was made. The hand-offs of a thread that has ended are lost.
  [[nodiscard]] Usage used() const;

 private:
  std::vector<pid_t> processes_;
  std::uint64_t hand_offs_before_;
  std::optional<SystemCallCounter> system_calls_;
};

}  // namespace strake::bench
