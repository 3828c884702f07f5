#pragma once
#include <strake/errors.hpp>

#include "store/log/log_position.hpp"

namespace strake {

// Opens a store for a member of a cluster. See store/replica/replica.hpp.
struct AsMember {
  // Each of these two is set only once the member has durably recorded that its disk may lack
  // commits that it once had. A copied folder is then taken as it is,
  bool in_doubt = false;
  // and a log as far as it can be read, unless the checkpoint holds more.
  bool may_lose_end = false;
};

// The folder is a copy, and would open only `in_doubt`. Nothing has been changed.
class DoubtfulDisk : public Error {
 public:
  using Error::Error;
};

// The store has been given up for another member's copy, which has not all arrived.
class UnfinishedCopy : public Error {
 public:
  using Error::Error;
};

// The disk has twice refused the journal, and given the root in between. That may yet pass.
class UnreadableJournal : public Corrupt {
 public:
  using Corrupt::Corrupt;
};

// The log cannot be read on from a point that it is known to have passed.
class DamagedLog : public Corrupt {
 public:
  DamagedLog(const std::string& message, LogPoint point) : Corrupt(message), point_(point) {}
  [[nodiscard]] LogPoint point() const { return point_; }

 private:
  LogPoint point_;
};

}  // namespace strake
