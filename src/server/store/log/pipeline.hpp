#pragma once
#include <atomic>
#include <deque>
#include <mutex>

#include "store/log/records.hpp"

namespace strake::storage {

// What the log amounts to at one point, as far as the next group must agree with it.
struct LogSummary {
  LogPoint end;
  std::uint64_t term = 0;
  std::uint64_t epochs = 0;
  CommitNumber commit = 0;
};

// The groups that are on their way from appended to visible. No I/O. Thread-safe.
//
// 1. A group is durable once it is forced here and known to be on enough other disks.
// 2. Only durable groups are handed on, to be applied. There is no undo.
// 3. Only groups that are not durable are ever cut, and they are erased before more are written.
// 4. A store that begins to lead counts nothing more as durable until its opening group is.
class Pipeline {
 public:
  enum class Set : std::uint8_t { of_one, of_several };

  // How a primary's group stands to this log.
  enum class Fit : std::uint8_t { next, held, rival, gap };

  // What the disk should do next: erase from `address` to `erase_end`, or else write the groups.
  struct Work {
    std::uint64_t address = 0;
    std::uint64_t erase_end = 0;
    std::vector<Buffer> groups;
    LogPoint end;
  };

  explicit Pipeline(Set set) : set_(set) {}
  [[nodiscard]] Set set() const { return set_; }
  // Before anything else.
  void start_at(const LogSummary& start);
  // The next group opens this store's epoch.
  void lead();

  void append(Group group);
  [[nodiscard]] Fit fit(LogPoint begin, LogPoint end) const;
  // Drops the groups from `point` on, to make way for a rival.
  void cut(LogPoint point);

  // One thread at a time takes work, does it, and notes the end of any groups. It gets all that
  // wait, up to about `most_bytes`.
  [[nodiscard]] std::optional<Work> take_work(std::uint64_t most_bytes);
  void note_forced(LogPoint end);
  // Ignores a point that is not on this log.
  void note_replicated(LogPoint point);
  // One thread at a time takes groups, applies them, and notes that.
  [[nodiscard]] std::vector<Group> take_durable();
  void note_visible();

  [[nodiscard]] LogSummary summary() const;  // Of all that is appended.
  [[nodiscard]] LogProgress progress() const;
  [[nodiscard]] LogRank rank() const;  // Of what is forced.
  [[nodiscard]] bool has_work() const;
  // The group that begins at `point`, if it is still here.
  [[nodiscard]] std::optional<Buffer> group_at(LogPoint point) const;
  // These addresses take no lock.
  [[nodiscard]] std::uint64_t appended() const { return appended_address_; }
  [[nodiscard]] std::uint64_t durable() const { return durable_address_; }

 private:
  struct Entry {
    Group group;
    LogSummary after;
  };
  using Entries = std::deque<Entry>;

  // The rest need the mutex.
  [[nodiscard]] const LogSummary& last() const;
  [[nodiscard]] LogPoint durable_point() const;
  [[nodiscard]] Entries::const_iterator first_ending_after(std::uint64_t address) const;
  [[nodiscard]] const LogSummary& summary_at(std::uint64_t address) const;
  void replicate_to(LogPoint point);
  void settle();

  const Set set_;
  mutable std::mutex mutex_;  // Guards all but the atomics, which are changed under it.
  LogSummary taken_;          // Where `entries_` begin.
  Entries entries_;
  LogPoint forced_;
  LogPoint replicated_;  // It may be ahead of `forced_`.
  LogPoint visible_;
  bool opening_ = false;
  std::uint64_t opening_end_ = 0;
  // A cut tail that is still on the disk, if `erase_end_` is not zero.
  LogPoint erase_from_;
  std::uint64_t erase_end_ = 0;
  std::atomic<std::uint64_t> appended_address_ = 0;
  std::atomic<std::uint64_t> durable_address_ = 0;
};

}  // namespace strake::storage
