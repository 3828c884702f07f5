#pragma once
#include <deque>

#include "base/containers.hpp"
#include "core/claims/check_out_page.hpp"

namespace strake::core {

// The numbers of the check-outs that were last checked in unbroken. Any other that has gone counts
// as lost, so whatever this forgets can only refuse a save.
//
// The connection that took one may not know that another has checked it in. That leaves a *mark* in
// a ring of slots, above those of all check-outs.
class CheckIns {
 public:
  // Takes the marks out of what the page holds.
  void load(std::map<CheckOutSlot, CheckedOut>& stored);
  [[nodiscard]] bool contains(CheckOutNumber number) const { return numbers_.contains(number); }
  [[nodiscard]] const std::map<CheckOutSlot, CheckedOut>& marks() const { return marks_; }
  // What add_mark() would store, and where. It may replace the oldest.
  [[nodiscard]] std::pair<CheckOutSlot, CheckedOut> next_mark(CheckOutNumber number) const;
  void add_mark(CheckOutNumber number);
  // For one that its own session has checked in. Only commits that are on their way rely on that.
  void add_unmarked(CheckOutNumber number);

 private:
  std::map<CheckOutSlot, CheckedOut> marks_;
  std::deque<CheckOutNumber> unmarked_;
  HashSet<CheckOutNumber> numbers_;
  std::int64_t count_ = 0;  // Of all marks ever made. A mark's `since` is its place among them.
};

}  // namespace strake::core
