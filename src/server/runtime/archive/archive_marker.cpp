#include "runtime/archive/archive_marker.hpp"

#include <condition_variable>

#include "base/mutex.hpp"

namespace strake::server {

class ArchiveMarker::Rounds {
 public:
  explicit Rounds(std::filesystem::path folder) : folder_(std::move(folder)) {}

  void run() {
    for (Duration rest{};; rest = usual_rest) {
      const auto [mark, request, last] = await_work(rest);
      const bool written = mark && try_to_write(*mark);
      const MutexLock lock(mutex_);
      if (written) written_ = mark;
      answered_ = request;
      changed_.notify_all();
      if (last) return;
    }
  }

  void raise(ArchiveMark to, Duration patience) {
    MutexLock lock(mutex_);
    wanted_.raise(to);
    changed_.notify_all();
    if (patience <= Duration::zero()) return;
    const std::uint64_t request = ++asked_;
    changed_.wait_for(lock, patience,
                      [&]() STRAKE_REQUIRES(mutex_) { return answered_ >= request; });
  }

  void end() {
    const MutexLock lock(mutex_);
    ending_ = true;
    changed_.notify_all();
  }

 private:
  static constexpr Duration usual_rest = std::chrono::milliseconds(100);

  struct Work {
    std::optional<ArchiveMark> mark;
    std::uint64_t request = 0;
    bool last = false;
  };

  Work await_work(Duration rest) {
    MutexLock lock(mutex_);
    const auto is_urgent = [this]()
                               STRAKE_REQUIRES(mutex_) { return ending_ || asked_ > answered_; };
    changed_.wait_for(lock, rest, is_urgent);
    changed_.wait(lock,
                  [&]() STRAKE_REQUIRES(mutex_) { return is_urgent() || written_ != wanted_; });
    return {written_ != wanted_ ? std::optional(wanted_) : std::nullopt, asked_, ending_};
  }

  [[nodiscard]] bool try_to_write(const ArchiveMark& mark) const {
    try {
      mark.write(Directory(folder_));
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  const std::filesystem::path folder_;
  Mutex mutex_;
  std::condition_variable changed_;
  ArchiveMark wanted_ STRAKE_GUARDED_BY(mutex_);
  std::optional<ArchiveMark> written_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t asked_ STRAKE_GUARDED_BY(mutex_) = 0;  // Both count the calls that wait.
  std::uint64_t answered_ STRAKE_GUARDED_BY(mutex_) = 0;
  bool ending_ STRAKE_GUARDED_BY(mutex_) = false;
};

ArchiveMarker::ArchiveMarker(std::filesystem::path folder)
    : rounds_(std::make_shared<Rounds>(std::move(folder))),
      errand_("strake-mark", [rounds = rounds_] { rounds->run(); }) {}

ArchiveMarker::~ArchiveMarker() {
  rounds_->end();
  std::ignore = errand_.ends_within(std::chrono::milliseconds(100));
}

void ArchiveMarker::raise(ArchiveMark to, Duration patience) { rounds_->raise(to, patience); }

}  // namespace strake::server
