#include "backup/dating.hpp"

#include <fmt/chrono.h>

namespace strake::backup {
namespace {

// Follows the server's clock through the archive, for where it passed one time of day.
class Crossing {
 public:
  explicit Crossing(WallTime wanted) : wanted_(wanted) {}

  // The clock read `time` while commit `before` was the newest, and commit `after` was once it had.
  void note(CommitNumber before, CommitNumber after, WallTime time) {
    latest_ = time;
    if (!passed_) {
      if (time > wanted_) passed_ = {before, time};
      reached_ |= time <= wanted_;
    } else if (time <= wanted_) {
      rival_ = after;
    } else if (time < passed_->time && !rival_) {
      rival_ = before;  // The clock was ahead, so commits that look too late may not be.
    }
  }

  [[nodiscard]] bool passed() const { return passed_.has_value(); }
  [[nodiscard]] bool reached() const { return reached_; }
  [[nodiscard]] CommitNumber commit() const { return passed_.value().commit; }
  // The last commit that the time may stand for instead.
  [[nodiscard]] CommitNumber rival() const { return rival_.value_or(commit()); }
  [[nodiscard]] std::optional<WallTime> latest() const { return latest_; }

 private:
  struct Passed {
    CommitNumber commit = 0;
    WallTime time;
  };

  WallTime wanted_;
  bool reached_ = false;  // Some reading before the crossing was no later than the time.
  std::optional<Passed> passed_;
  std::optional<CommitNumber> rival_;
  std::optional<WallTime> latest_;
};

}  // namespace

CommitNumber commit_at(WallTime time, const BackupReader& backup, const ArchiveReader& archive) {
  const CommitNumber first = backup.manifest().inventory.commit;
  Crossing crossing(time);
  CommitNumber last = first;
  archive.skim(first, [&](const WholeCommit& commit) {
    last = commit.number;
    crossing.note(last - 1, last, commit.time);
  });
  if (const auto& end = archive.end(); end && end->through.number >= last) {
    last = end->through.number;
    crossing.note(last, last, end->time);
  }

  // The archive vouches for the very moment at which it ends.
  if (!crossing.passed() && crossing.latest() == time)
    crossing.note(last, last, time + WallTime::duration(1));

  if (!crossing.passed()) {
    const auto latest = crossing.latest();
    throw Misuse(fmt::format(
        "the archive ends at commit {}{}, and cannot tell whether more were made by {}; give "
        "--until a commit from {} to {}",
        last, latest ? " and " + to_string(*latest) : "", to_string(time), first, last));
  }
  if (crossing.rival() != crossing.commit()) {
    throw Misuse(fmt::format(
        "{} is ambiguous, as the server's clock was set back; give --until a commit from {} to {}",
        to_string(time), crossing.commit(), crossing.rival()));
  }
  const bool after_backup =
      backup.dated_by_server() ? time >= backup.manifest().taken : crossing.reached() || first == 0;
  if (!after_backup || crossing.commit() < first) {
    throw Misuse(fmt::format(
        "the backup holds commit {}, which the server's clock does not put before {}; use an older "
        "backup, or give --until a commit from {} to {}",
        first, to_string(time), first, last));
  }
  return crossing.commit();
}

std::string to_string(WallTime time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:09}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(second)),
                     (time - second) / std::chrono::nanoseconds(1));
}

}  // namespace strake::backup
