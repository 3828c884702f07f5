#pragma once
#include <sys/types.h>

#include <functional>
#include <optional>

namespace strake::bench {

// Nothing, if there is no such process.
[[nodiscard]] std::optional<double> cpu_seconds_of(pid_t process);

// A forked child, which does not outlive this object or its process.
class Process {
 public:
  // Call it before any thread has started. The child runs `body` and exits.
  explicit Process(const std::function<void()>& body);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() { kill(); }

  [[nodiscard]] pid_t id() const { return id_; }
  [[nodiscard]] bool running();
  // Whether it ended by itself, and not well.
  [[nodiscard]] bool crashed() { return !running() && status_ != 0; }
  void kill();
  // The last figure known, once it has ended.
  [[nodiscard]] double cpu_seconds();

 private:
  pid_t id_;
  std::optional<int> status_;
  double cpu_seconds_ = 0;
};

}  // namespace strake::bench
