#pragma once
#include <deque>

#include "cluster/parts.hpp"

namespace strake::cluster {

// Tells a failing disk from one that is only busy. A disk counts as slow or full only by comparison
// with another member's, since a failover between equals gains nothing.
class DiskWatch {
 public:
  DiskWatch(Parts& parts, Disk& disk) : parts_(parts), disk_(disk) {}

  // For a store that has just been opened, and then for one that is open.
  void on_opened();
  void heartbeat(Store& store, Time now);
  void note_work(const storage::LogPipeline& log, Time now);
  void on_forced(Time now);
  void on_marked() { mark_wanted_ = never; }

  // The quickest of its latest forces, or zero if there has been none for a while.
  [[nodiscard]] Duration force_time(Time now) const;
  // The free bytes, or zero if the store refuses commits for want of them.
  [[nodiscard]] std::uint64_t room() const { return full_ ? 0 : free_bytes_; }
  [[nodiscard]] Trouble trouble(Time now) const;
  // Of pages, those of revisions included. The second adds unfolded redo.
  [[nodiscard]] std::uint64_t page_bytes() const {
    return seen_.live_bytes + seen_.kept_image_bytes;
  }
  [[nodiscard]] std::uint64_t data_bytes() const { return page_bytes() + seen_.backlog_bytes; }

 private:
  struct Force {
    Time ended;
    Duration took;
  };

  void probe(Store& store, Time now);
  [[nodiscard]] bool is_a_spell(std::size_t first) const;
  [[nodiscard]] bool was_paused(Time now) const;
  [[nodiscard]] bool frozen(Time now) const;

  Parts& parts_;
  Disk& disk_;
  const Jobs::Owner owner_ = Jobs::new_owner();
  // The last force if it was quick, or else the slow ones since, as far as they make one spell.
  std::deque<Force> forces_;
  // Each of these is `never` while nothing waits. The pages may be on another disk than the log.
  Time force_wanted_ = never;
  Time mark_wanted_ = never;
  Time read_wanted_ = never;
  Time cleaning_wanted_ = never;
  Time beat_ = Time::min();  // The last heartbeat.
  Time next_probe_ = Time::min();
  std::int64_t failed_probes_ = 0;  // In a row.
  StoreStatus seen_;
  bool full_ = false;
  std::uint64_t free_bytes_ = 0;
};

}  // namespace strake::cluster
