#pragma once
#include <cstdlib>
#include <functional>
#include <semaphore>
#include <thread>

#include "store/ownership.hpp"
#include "store/frame.hpp"

// Other ways to record the log's end, chosen by $STRAKE_END, only for timing. They write all that
// they would, but no recovery reads it. See journal/38-one-log.md.
namespace strake::storage {

inline bool trying(std::string_view way) {
  static const char* const chosen = std::getenv("STRAKE_END");
  return chosen != nullptr && way == chosen;
}

// Does one job at a time beside its caller.
class Beside {
 public:
  ~Beside() { start(nullptr); }
  void start(std::function<void()> job) {
    job_ = std::move(job);
    wanted_.release();
  }
  void finish() { done_.acquire(); }

 private:
  std::function<void()> job_;
  std::binary_semaphore wanted_{0};
  std::binary_semaphore done_{0};
  std::jthread thread_{[this] {
    for (wanted_.acquire(); job_; wanted_.acquire()) {
      job_();
      done_.release();
    }
  }};
};

class EndTrial {
 public:
  EndTrial(Disk& disk, EndMark& mark) : mark_(mark) {
    if (!trying("block") && !has_twin()) return;
    file_ = create_reserved(disk, "state/twin", ring);
    const auto zeros = memory_.get(ring);
    std::ranges::fill(zeros, std::byte{});
    file_->write(0, zeros);
    file_->force();
  }

  void before_force(Bytes group, std::uint64_t begin) {
    if (!has_twin()) return;
    if (at_ + group.size() > ring) at_ = 0;
    twin_.start([this, group, at = at_] { file_->write_forced(at, group); });
    at_ += group.size();
    if (trying("named-twin")) namer_.start([this, begin] { mark_.advance(begin + 1); });
  }

  // Says whether it has stood in for the forced mark.
  bool after_force(std::uint64_t end) {
    if (has_twin()) twin_.finish();
    if (trying("named-twin")) namer_.finish();
    if (trying("block")) file_->write_forced(++at_ % 2 * block_size, memory_.get(block_size));
    if (file_) mark_.advance(end, /*forced=*/false);
    return file_ || trying("none") || trying("overlapped");
  }

 private:
  static constexpr std::uint64_t ring = 16 << 20;
  static bool has_twin() { return trying("twin") || trying("named-twin"); }

  EndMark& mark_;
  std::unique_ptr<File> file_;
  Blocks memory_;
  std::uint64_t at_ = 0;
  Beside twin_;
  Beside namer_;
};

}  // namespace strake::storage
