#include "cli/progress_bar.hpp"

#include <fmt/chrono.h>

#include "cli/streams.hpp"

namespace strake::cli {
namespace {

constexpr std::chrono::milliseconds between_draws{200};
constexpr std::chrono::milliseconds between_lines = std::chrono::minutes(1);
constexpr int width = 30;
constexpr const char* erase_line = "\r\x1b[K";

}  // namespace

ProgressBar::ProgressBar(std::string title, std::ostream& out, bool on_terminal)
    : title_(std::move(title)), out_(out), on_terminal_(on_terminal) {}

ProgressBar::~ProgressBar() {
  if (visible_) out_ << erase_line;
}

OnProgress ProgressBar::listener() {
  return [this](std::uint64_t done, std::uint64_t total) { draw(done, total, Clock::now()); };
}

void ProgressBar::draw(std::uint64_t done, std::uint64_t total, Clock::time_point now) {
  if (std::exchange(total_, total) != total) began_ = now;  // The work has entered a new stage.
  if (now - drawn_ < (on_terminal_ ? between_draws : between_lines)) return;
  drawn_ = now;
  visible_ = on_terminal_;
  std::string line = size_text(done);
  if (total > 0) {
    const double part =
        std::clamp(static_cast<double>(done) / static_cast<double>(total), 1e-6, 1.0);
    const auto left = std::chrono::ceil<std::chrono::seconds>((now - began_) * ((1 - part) / part));
    line = fmt::format("[{:<{}}] {:3.0f}%  {}:{:%M:%S} left",
                       std::string(static_cast<std::size_t>(part * width), '#'), width, 100 * part,
                       left / std::chrono::hours(1), left);
  }
  out_ << (on_terminal_ ? fmt::format("{}{} {}", erase_line, title_, line)
                        : fmt::format("{} {}\n", title_, line));
}

}  // namespace strake::cli
