#pragma once
#include <condition_variable>
#include <functional>
#include <mutex>

#include "core/premises.hpp"

namespace strake::server {

// Where the archiver meets the rest of the server. It keeps one rule: at every moment either the
// archive has every commit that was let through, or a problem is reported. Thread-safe.
class ArchiveGate {
 public:
  // The most that a commit waits, its wait behind the commit before it included.
  static constexpr std::chrono::milliseconds longest_wait{800};

  // Returns once the archive has `commit`, or is reported to be behind. With no archive, at once.
  void let_through(CommitNumber commit);
  // Gives the archiver a moment to begin a file, so that the backup needs none that is older.
  void before_backup();
  // Gives the archiver a moment to take note, so that health is true when the backup returns.
  void on_backup(CommitNumber commit);
  void add_to(core::HostReport& report);

  // There is an archive. It is given a moment to catch up with the `recovered` commits.
  // `on_unarchived` is told of each commit that is let through without it, beforehand.
  void open(CommitNumber recovered, std::function<void(CommitNumber)> on_unarchived = {});
  void close();

  // The rest is for the archiver. This waits for `rest` to pass, a backup, close() or, if it is
  // `eager`, a commit. Says whether to go on.
  [[nodiscard]] bool wait_for_work(Duration rest, bool eager);
  // How many backups have been announced.
  [[nodiscard]] std::uint64_t announced();
  // That many need wait no longer.
  void on_prepared(std::uint64_t backups);
  // The commit of the newest backup that it has not taken note of.
  [[nodiscard]] std::optional<CommitNumber> backup();
  void on_backup_noted(CommitNumber commit);
  // The archive has all the log up to `through`. `quick` says that it could keep pace with commits.
  void on_archived(CommitNumber through, bool quick);
  void on_failure(const std::string& reason);
  // Why a restore would not reach the present, if it would not.
  void on_survey(std::optional<std::string> problem);
  // Counts and logs a gap, once, even if the newest backup is past it.
  void on_gap(CommitNumber end);

 private:
  void wait(std::unique_lock<std::mutex>& lock, CommitNumber commit, Time deadline);

  std::mutex mutex_;  // Guards all of the rest.
  std::condition_variable changed_;
  std::function<void(CommitNumber)> on_unarchived_;  // Set once, and called without the lock.
  bool open_ = false;
  bool closed_ = false;
  bool holding_ = true;  // Whether commits wait.
  CommitNumber wanted_ = 0;
  CommitNumber let_through_ = 0;
  std::optional<CommitNumber> archived_;  // Nothing while it is in doubt.
  Time wait_began_;
  Time wait_ended_;
  Time heard_ = never;
  std::uint64_t announced_ = 0;  // Both count backups.
  std::uint64_t prepared_ = 0;
  std::optional<CommitNumber> backup_;

  core::HostReport::Archive status_;
  std::optional<CommitNumber> counted_gap_;
  std::optional<std::string> stuck_;
  std::optional<std::string> behind_;
  std::optional<std::string> gap_;
};

}  // namespace strake::server
