#pragma once
#include "cluster/parts.hpp"

namespace strake::cluster {

// Keeps in a standby's memory the pages that the primary has in its own. The log brings only those
// that are written, so without this a new primary would fetch the rest from its disk.
//
// A standby goes round the database, asking about one stretch of pages at a time. It rests in
// proportion to its reading, since its log may be on the same disk.
class CacheMirror {
 public:
  CacheMirror(Parts& parts, Store& store) : parts_(parts), store_(store) {}

  void heartbeat(Time now);
  void on_request(const Name& from, const CacheWanted& wanted);
  void on_listing(const CacheListing& listing, Time now);

 private:
  void begin_round(Time now);
  void read_some(Time now);

  Parts& parts_;
  Store& store_;
  const Jobs::Owner owner_ = Jobs::new_owner();
  PageId next_ = 0;  // To ask about.
  PageId end_ = 0;   // Of this round.
  std::vector<PageId> to_read_;
  Time rested_ = Time::min();  // `never` while a job runs.
};

}  // namespace strake::cluster
