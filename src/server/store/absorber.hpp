#pragma once
#include "store/contents.hpp"

namespace strake::storage {

// Applies new redo to the pages that are in memory, so that readers find them ready and the log's
// memory can be reused. Pages that are not there keep a copy of their redo. No I/O. Thread-safe.
class Absorber {
 public:
  explicit Absorber(Contents& contents) : contents_(contents) {}

  // Takes a few of the oldest changes that were visible by `time`, and says whether there were any.
  bool step(Time time);
  void absorb(PageId page, const LiveStates& live);

 private:
  Contents& contents_;
};

}  // namespace strake::storage
