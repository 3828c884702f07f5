#pragma once
#include <atomic>

#include "base/mutex.hpp"
#include "store/log/records.hpp"

namespace strake::storage {

// A part of the log that has no record of accounts, so that their readers can skip it.
struct AccountFreeLog {
  std::uint64_t begin = 0;
  LogPoint end;
};

// The accounts as the checkpoint had them at the start, and each record since. Unlike the rest of a
// checkpoint they are exactly those of its replay point, so that a follower of the log can begin
// there. A database of an older format has none until they are imported. Thread-safe.
class AccountHistory {
 public:
  void restore(const AccountRecord& record);
  // Takes each forced group in turn.
  void add(const Group& group);

  // With all records that precede the commit after `commit`, but at least with the first.
  [[nodiscard]] std::optional<Accounts> at(CommitNumber commit) const;
  [[nodiscard]] std::optional<Accounts> before(std::uint64_t address) const;
  [[nodiscard]] AccountFreeLog free_log() const;

  // For checkpoints: the records between two replay points, or one that stands for all before one.
  [[nodiscard]] std::vector<SharedAccountRecord> between(std::uint64_t begin,
                                                         std::uint64_t end) const;
  [[nodiscard]] std::vector<SharedAccountRecord> whole_before(std::uint64_t address);
  // The most that the second of those takes.
  [[nodiscard]] std::uint64_t encoded_bytes() const { return bytes_; }

 private:
  struct Entry {
    std::uint64_t address;  // Of its group.
    SharedAccountRecord record;
  };

  // Applies entries for as long as `wanted(entry, has_any)`.
  template <class Wanted>
  [[nodiscard]] std::optional<Accounts> fold(Wanted wanted) const;

  std::optional<Accounts> restored_;  // Fixed once the checkpoint is loaded.
  mutable Mutex mutex_;
  std::vector<Entry> entries_ STRAKE_GUARDED_BY(mutex_);
  std::optional<AccountFreeLog> free_log_ STRAKE_GUARDED_BY(mutex_);
  std::atomic<std::uint64_t> bytes_ = 0;
};

}  // namespace strake::storage
