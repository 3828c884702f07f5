#pragma once
#include <condition_variable>

#include "base/mutex.hpp"
#include "core/host/host_services.hpp"
#include "runtime/archive/archive_marker.hpp"
#include "store/commit/log_tail.hpp"

namespace strake::server {

// Makes commits wait for the archiver, for a limited time. It keeps one rule: at every moment
// either the archive has every commit and every change to the accounts that was let through, or a
// problem is reported. Thread-safe.
class ArchiveGate final : public storage::LogTail::Listener {
 public:
  // How its callers tell the time and wait, so that a simulator can run them.
  class Clock {
   public:
    virtual ~Clock() = default;
    [[nodiscard]] virtual Time now() { return LeaseClock::now(); }
    // It may return early.
    virtual void sleep(std::unique_lock<std::mutex>& lock, Time deadline) {
      changed_.wait_for(lock, deadline - now());
    }
    virtual void wake_all() { changed_.notify_all(); }

   private:
    std::condition_variable changed_;
  };

  // The most that a commit waits, its wait behind the commit before it included.
  static constexpr std::chrono::milliseconds longest_wait{800};
  static constexpr std::chrono::milliseconds time_to_mark{200};  // The last of that.
  // The most if it insists. Ending that wait ends sessions, but until then the whole log waits.
  static constexpr std::chrono::seconds longest_hold{5};

  explicit ArchiveGate(Clock* clock = nullptr) : clock_(clock != nullptr ? *clock : real_clock_) {}
  [[nodiscard]] Time now() { return clock_.now(); }

  void on_news() override;
  void on_force_ended() override;
  [[nodiscard]] bool keeps_up() override;
  [[nodiscard]] CommitNumber stored() override { return stored_; }
  // Returns once the archive has `commit`, or is reported to be behind. With no archive, at once.
  void let_through(CommitNumber commit);
  // Likewise for the change to the accounts that has this revision. Says why the archive lacks it.
  [[nodiscard]] std::optional<std::string> let_change_through(std::uint64_t revision);
  [[nodiscard]] bool is_open();
  // The archive's identity, once that has accepted the database. Until then zero.
  [[nodiscard]] std::uint64_t reached() const { return reached_; }
  // Whether it has failed, or has not been heard from for long.
  [[nodiscard]] bool is_stuck();
  // Gives the archiver a moment to begin a file, so that the backup needs none that is older.
  void before_backup();
  // Gives the archiver a moment to take note, so that health is true when the backup returns.
  void on_backup(CommitNumber commit);
  void add_to(core::HostReport& report);

  // From now on, it marks in the history's folder what it lets through that the archive lacks,
  // even if it is never opened.
  void mark_in(std::filesystem::path folder, ArchiveMark recovered,
               ArchiveMarker::Helpers helpers = nullptr);
  // What it has been unable to mark there.
  [[nodiscard]] std::optional<ArchiveMark> overdue_mark();
  // There is an archive. It is given a moment to catch up with the commit and the accounts that
  // were recovered.
  void open(CommitNumber recovered, std::uint64_t revision, bool clients_wait = false);
  void close();
  // Whether no commit is confirmed without the archive. LogTail::require_follower() sees to that.
  void insist(bool insists);

  // The rest is for the archiver. This waits for `rest` to pass, a backup, close() or, if it is
  // `eager`, a commit or a change. Says whether to go on.
  [[nodiscard]] bool wait_for_work(Duration rest, bool eager);
  // How many backups have been announced.
  [[nodiscard]] std::uint64_t announced();
  // That many need wait no longer.
  void on_prepared(std::uint64_t backups);
  // The commit of the newest backup that it has not taken note of.
  [[nodiscard]] std::optional<CommitNumber> backup();
  // The same, but only once for each backup.
  [[nodiscard]] std::optional<CommitNumber> take_new_backup();
  void on_backup_noted(CommitNumber commit);
  void on_reached(std::uint64_t identity) { reached_ = identity; }
  // Whether a later commit than this has stopped waiting.
  [[nodiscard]] bool has_let_past(CommitNumber commit);
  // The archive may come to have this commit, even if its write fails.
  void on_attempt(CommitNumber through);
  // The archive has all the log up to `through` and `revision`. `quick` says that it could keep
  // pace with commits.
  void on_archived(CommitNumber through, std::uint64_t revision, bool quick);
  // Waits for forces of the log until `done`. That is no silence of the archive's disk.
  void await_log(const std::function<bool()>& done);
  void on_failure(const std::string& reason);
  // Why a restore would not reach the present, if it would not.
  void on_survey(std::optional<std::string> problem);
  // Counts and logs a gap, once, even if the newest backup is past it.
  void on_gap(CommitNumber end);

 private:
  template <class Done>
  void sleep_until(std::unique_lock<std::mutex>& lock, Time deadline, Done done)
      STRAKE_REQUIRES(mutex_) {
    while (!done() && now() < deadline) clock_.sleep(lock, deadline);
  }
  [[nodiscard]] bool hold(std::unique_lock<std::mutex>& lock, CommitNumber commit, Time deadline)
      STRAKE_REQUIRES(mutex_);
  void wait(std::unique_lock<std::mutex>& lock, CommitNumber commit, Time deadline)
      STRAKE_REQUIRES(mutex_);
  void hold_on(std::unique_lock<std::mutex>& lock, CommitNumber commit, Time since)
      STRAKE_REQUIRES(mutex_);
  [[nodiscard]] bool wait_for_change(std::unique_lock<std::mutex>& lock, std::uint64_t revision,
                                     Time deadline) STRAKE_REQUIRES(mutex_);
  // It lets the lock go for good.
  void mark(std::unique_lock<std::mutex>& lock, ArchiveMark to, Duration patience)
      STRAKE_REQUIRES(mutex_);
  void note_silence() STRAKE_REQUIRES(mutex_);

  Clock real_clock_;
  Clock& clock_;
  std::atomic<std::uint64_t> reached_ = 0;
  std::atomic<CommitNumber> stored_ = 0;  // Only what this run has flushed counts.
  Mutex mutex_;
  bool open_ STRAKE_GUARDED_BY(mutex_) = false;
  bool closed_ STRAKE_GUARDED_BY(mutex_) = false;
  bool insists_ STRAKE_GUARDED_BY(mutex_) = false;
  bool news_ STRAKE_GUARDED_BY(mutex_) = false;
  bool holding_ STRAKE_GUARDED_BY(mutex_) = true;  // Whether commits wait.
  CommitNumber wanted_ STRAKE_GUARDED_BY(mutex_) = 0;
  CommitNumber let_through_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::optional<CommitNumber> archived_ STRAKE_GUARDED_BY(mutex_);  // Nothing while it is in doubt.
  // These three are the same for the accounts.
  std::uint64_t wanted_revision_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t let_through_revision_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::uint64_t archived_revision_ STRAKE_GUARDED_BY(mutex_) = 0;
  Time wait_began_ STRAKE_GUARDED_BY(mutex_);
  Time wait_ended_ STRAKE_GUARDED_BY(mutex_);
  Time hold_ends_ STRAKE_GUARDED_BY(mutex_) = never;  // For all, until the archive has caught up.
  Time heard_ STRAKE_GUARDED_BY(mutex_) = never;
  std::uint64_t announced_ STRAKE_GUARDED_BY(mutex_) = 0;  // Both count backups.
  std::uint64_t prepared_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::optional<CommitNumber> backup_ STRAKE_GUARDED_BY(mutex_);
  bool backup_is_new_ STRAKE_GUARDED_BY(mutex_) = false;

  std::unique_ptr<ArchiveMarker> marker_ STRAKE_GUARDED_BY(mutex_);  // It is set only once.
  CommitNumber marked_ STRAKE_GUARDED_BY(mutex_) = 0;
  CommitNumber attempted_ STRAKE_GUARDED_BY(mutex_) = 0;

  core::HostReport::Archive status_ STRAKE_GUARDED_BY(mutex_);
  std::optional<CommitNumber> counted_gap_ STRAKE_GUARDED_BY(mutex_);
  std::optional<std::string> stuck_ STRAKE_GUARDED_BY(mutex_);
  std::optional<std::string> behind_ STRAKE_GUARDED_BY(mutex_);
  std::optional<std::string> gap_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::server
