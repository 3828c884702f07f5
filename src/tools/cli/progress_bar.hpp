#pragma once
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <iostream>
#include <string>

#include "store/store.hpp"

namespace strake::cli {

// Draws on standard error if the work takes a while, and erases itself. If that is no terminal, it
// writes a line each minute.
class ProgressBar {
 public:
  using Clock = std::chrono::steady_clock;

  explicit ProgressBar(std::string title, std::ostream& out = std::cerr,
                       bool on_terminal = isatty(STDERR_FILENO) != 0);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  // Cheap to call. A total of zero is unknown, and then `done` counts bytes.
  [[nodiscard]] OnProgress listener();
  void draw(std::uint64_t done, std::uint64_t total, Clock::time_point now);

 private:
  std::string title_;
  std::ostream& out_;
  bool on_terminal_;
  std::uint64_t total_ = 0;
  Clock::time_point began_ = Clock::now();
  Clock::time_point drawn_ = began_;
  bool visible_ = false;
};

}  // namespace strake::cli
