#pragma once
#include "base/mutex.hpp"
#include "store/store.hpp"

namespace strake {

namespace storage {
struct Group;
}

// What a standby has applied of its primary's log, as far as its readers' service needs to know.
struct Followed {
  std::vector<Snapshot> states;  // The one after each group, oldest first.
  std::vector<ExtentRecord> extents;
  std::vector<AccountRecord> accounts;
  std::uint64_t log_end = 0;
};

// The primary's answer to a standby that serves readers.
struct Confirmation {
  Time asked;                 // By the standby's clock.
  CommitNumber commit = 0;    // What the primary's clients saw, at some moment after that.
  std::uint64_t log_end = 0;  // All that it had confirmed by then lies before this address.
};

// Collects what a standby applies, while somebody wants that. Thread-safe.
class FollowedLog {
 public:
  // All the log before `log_end` has been applied already.
  void open(std::uint64_t log_end);
  void close();
  // The group has been applied, and has left the store in that state.
  void add(const storage::Group& group, const Snapshot& state);
  // All that has been added since it was opened, or since the last call.
  [[nodiscard]] Followed take();

 private:
  Mutex mutex_;
  bool open_ STRAKE_GUARDED_BY(mutex_) = false;
  Followed collected_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake
