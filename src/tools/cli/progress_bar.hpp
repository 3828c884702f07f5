#pragma once
#include <chrono>
#include <cstdint>
#include <string>

#include "store/store.hpp"

namespace strake::cli {

// Draws on standard error, if that is a terminal and the work takes a while. Erases itself.
class ProgressBar {
 public:
  explicit ProgressBar(std::string title);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  // Cheap to call. A total of zero is unknown, and then `done` counts bytes.
  [[nodiscard]] OnProgress listener();

 private:
  using Clock = std::chrono::steady_clock;
  void draw(std::uint64_t done, std::uint64_t total);

  std::string title_;
  std::uint64_t total_ = 0;
  Clock::time_point began_ = Clock::now();
  Clock::time_point drawn_ = began_;
  bool visible_ = false;
};

}  // namespace strake::cli
