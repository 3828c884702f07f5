#pragma once
#include <algorithm>
#include <utility>

#include <strake/ids.hpp>

#include "base/latch.hpp"
#include "base/time.hpp"

namespace strake {

// Delays the log's next group commit for a writer that is about to be handed a lock. The lock is
// granted just as that group would begin. So without the delay the writer would always miss it on a
// busy log, and each commit to a contested object would take two forces. Only one object's queue of
// writers gets this at a time. Thread-safe.
class Handover {
 public:
  // A writer `round_trip` away gets its turn once `commit` is durable.
  void expect(CommitNumber commit, Duration round_trip) {
    const Latched latched(latch_);
    after_ = commit;
    round_trip_ = round_trip;
    from_ = until_ = never;
  }
  // Its commit has come, or never will.
  void cancel() { expect(0, {}); }

  [[nodiscard]] bool is_pending(Time now) const {
    const Latched latched(latch_);
    return after_ != 0 && now < until_;
  }

  // A group has become durable. Nobody is kept waiting for longer than it took.
  void note_group(CommitNumber last, Duration took, Time now) {
    const Latched latched(latch_);
    // After a stall, the next group is likely to be as quick as the one before.
    const Duration group = std::min(took, std::exchange(last_took_, took));
    if (after_ == 0 || after_ > last || until_ != never) return;
    until_ = now + round_trip_ + group / 4;
    from_ = until_ - group;
    until_ = std::max(until_, now + group / 2);
  }

  // When a group that is ready at `now` should begin, unless the writer comes sooner.
  [[nodiscard]] Time next_group(Time now) const {
    const Latched latched(latch_);
    return from_ <= now ? std::max(now, until_) : now;
  }

 private:
  mutable Latch latch_;
  CommitNumber after_ STRAKE_GUARDED_BY(latch_) = 0;
  Duration round_trip_ STRAKE_GUARDED_BY(latch_){};
  Duration last_took_ STRAKE_GUARDED_BY(latch_){};
  // A group that began between these would be in the writer's way.
  Time from_ STRAKE_GUARDED_BY(latch_) = never;
  Time until_ STRAKE_GUARDED_BY(latch_) = never;
};

}  // namespace strake
