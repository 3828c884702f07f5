#pragma once
#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"

// Other processes. Starting one throws Error.
namespace strake::etcd {

struct Program {
  std::vector<std::string> command;
  std::filesystem::path log;  // Its output is added to this file.
  // As NAME=VALUE. Without one it inherits this process's.
  std::optional<std::vector<std::string>> environment;
};

// Is killed with this object, or with the thread that made it.
class Child {
 public:
  explicit Child(const Program& program);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  [[nodiscard]] bool running();
  // Waits for its end. Gives nothing if a signal ended it.
  [[nodiscard]] std::optional<int> exit_code();

 private:
  pid_t pid_;  // Zero once it is known to have ended.
};

// Outlives this process. It holds the lock of the file that has its id, so an id that has passed to
// another process is never taken for it.
class Daemon {
 public:
  explicit Daemon(std::filesystem::path pid_file) : pid_file_(std::move(pid_file)) {}

  void start(const Program& program) const;
  [[nodiscard]] bool running() const;
  void signal(int number) const;
  // Kills it if it has not ended after `grace`.
  void await_end(Duration grace) const;

 private:
  std::filesystem::path pid_file_;
};

// The last line of a program's log, which is likely to say why it ended.
[[nodiscard]] std::string last_words(const std::filesystem::path& log);

}  // namespace strake::etcd
