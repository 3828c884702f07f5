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
      if (written || !mark) trying_since_ = never;
      answered_ = request;
      changed_.notify_all();
      if (last) return;
    }
  }

  // Says whether it has been written.
  bool raise(ArchiveMark to, Duration patience) {
    MutexLock lock(mutex_);
    wanted_.raise(to);
    changed_.notify_all();
    if (patience <= Duration::zero()) return false;
    const std::uint64_t request = ++asked_;
    changed_.wait_for(lock, patience,
                      [&]() STRAKE_REQUIRES(mutex_) { return answered_ >= request; });
    return answered_ >= request && trying_since_ == never;
  }

  std::optional<ArchiveMark> overdue() {
    const MutexLock lock(mutex_);
    const bool is_late = trying_since_ < LeaseClock::now() - usual_rest;
    return is_late && wanted_ != ArchiveMark() ? std::optional(wanted_) : std::nullopt;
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
    trying_since_ = std::min(trying_since_, LeaseClock::now());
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
  Time trying_since_ STRAKE_GUARDED_BY(mutex_) = never;  // With no success.
  std::uint64_t asked_ STRAKE_GUARDED_BY(mutex_) = 0;    // Both count the calls that wait.
  std::uint64_t answered_ STRAKE_GUARDED_BY(mutex_) = 0;
  bool ending_ STRAKE_GUARDED_BY(mutex_) = false;
};

ArchiveMarker::ArchiveMarker(std::filesystem::path folder, Helpers helpers)
    : helpers_(std::move(helpers)),
      rounds_(std::make_shared<Rounds>(std::move(folder))),
      errand_("strake-mark", [rounds = rounds_] { rounds->run(); }) {}

ArchiveMarker::~ArchiveMarker() {
  rounds_->end();
  std::ignore = errand_.ends_within(std::chrono::milliseconds(100));
}

void ArchiveMarker::raise(ArchiveMark to) { rounds_->raise(to, {}); }

void ArchiveMarker::raise_now(ArchiveMark to, Duration patience) {
  const Time deadline = LeaseClock::now() + patience;
  const std::future<void> helped = helpers_ ? helpers_(to) : std::future<void>();
  if (!rounds_->raise(to, patience) && helped.valid())
    std::ignore = helped.wait_for(deadline - LeaseClock::now());
}

std::optional<ArchiveMark> ArchiveMarker::overdue() const { return rounds_->overdue(); }

}  // namespace strake::server
