#pragma once
#include <atomic>
#include <deque>

#include "base/mutex.hpp"
#include "store/log/records.hpp"

namespace strake::storage {

// A part of the log that has no record of accounts, so that their readers can skip it.
struct AccountFreeLog {
  std::uint64_t begin = 0;
  LogPoint end;
};

// The newest accounts, and enough of their records to give those of any live snapshot, or of any
// point of the log that is still needed. Unlike the rest of a checkpoint they are exactly those of
// its replay point, so that a follower of the log can begin there. A database of an older format
// has none until they are imported. Thread-safe.
class AccountHistory {
 public:
  // No state before `commit` will be asked about.
  void restore(const AccountRecord& record, CommitNumber commit);
  // Takes each forced group in turn.
  void add(const Group& group);
  // Nothing will be asked about the log before that address, or a state before that commit.
  void forget_before(std::uint64_t address, CommitNumber commit);

  // With all records that precede the commit after `commit`, but at least with the first.
  [[nodiscard]] std::optional<Accounts> at(CommitNumber commit) const;
  // With no record that follows that commit, but at least with the first. Nothing if those were
  // folded into a checkpoint that did not keep them apart, as before format 7.
  [[nodiscard]] std::optional<Accounts> made_under(CommitNumber commit) const;
  [[nodiscard]] std::optional<Accounts> before(std::uint64_t address) const;
  [[nodiscard]] AccountFreeLog free_log() const;

  // For checkpoints: the records between two replay points, or those that stand for all before one.
  // These are two if the point comes after changes that follow its commit.
  [[nodiscard]] std::vector<SharedAccountRecord> between(std::uint64_t begin,
                                                         std::uint64_t end) const;
  [[nodiscard]] std::vector<SharedAccountRecord> whole_before(std::uint64_t address,
                                                              CommitNumber commit);
  // The most that the second of those takes.
  [[nodiscard]] std::uint64_t encoded_bytes() const { return 2 * bytes_; }

 private:
  struct Entry {
    std::uint64_t address;  // Of its group.
    SharedAccountRecord record;
  };

  void fold_into_oldest(const AccountRecord& record, CommitNumber commit)
      STRAKE_REQUIRES(records_mutex_);
  [[nodiscard]] std::optional<Accounts> fold_before(CommitNumber commit) const
      STRAKE_REQUIRES(records_mutex_);
  // With the first `count` entries.
  [[nodiscard]] std::optional<Accounts> fold(std::size_t count) const
      STRAKE_REQUIRES(records_mutex_);
  [[nodiscard]] std::size_t count_before(std::uint64_t address) const
      STRAKE_REQUIRES(records_mutex_);
  [[nodiscard]] std::size_t count_through(CommitNumber commit) const
      STRAKE_REQUIRES(records_mutex_);

  mutable Mutex records_mutex_;  // A group with no record of accounts does not wait for it.
  std::optional<Accounts> oldest_ STRAKE_GUARDED_BY(records_mutex_);  // Before the entries.
  // What those were at the commit that their last record follows, if that may be asked.
  std::optional<Accounts> oldest_at_commit_ STRAKE_GUARDED_BY(records_mutex_);
  std::deque<Entry> entries_ STRAKE_GUARDED_BY(records_mutex_);
  std::optional<Accounts> newest_ STRAKE_GUARDED_BY(records_mutex_);
  mutable Mutex mutex_;
  std::optional<AccountFreeLog> free_log_ STRAKE_GUARDED_BY(mutex_);
  std::atomic<std::uint64_t> bytes_ = 0;
};

}  // namespace strake::storage
