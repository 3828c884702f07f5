#pragma once
#include "base/containers.hpp"
#include "core/check_out_page.hpp"

namespace strake::core {

// The numbers of the check-outs that were last forgotten, or checked in once broken, so that the
// connections which took them can be told. Each leaves a *mark* in a ring of slots, above those of
// all check-outs.
class ForgottenCheckOuts {
 public:
  // Takes the marks out of what the page holds.
  void load(std::map<CheckOutSlot, CheckedOut>& stored);
  [[nodiscard]] bool contains(CheckOutNumber number) const { return numbers_.contains(number); }
  [[nodiscard]] const std::map<CheckOutSlot, CheckedOut>& marks() const { return marks_; }
  // What add() would store, and where. It may replace the oldest.
  [[nodiscard]] std::pair<CheckOutSlot, CheckedOut> next_mark(CheckOutNumber number) const;
  void add(CheckOutNumber number);

 private:
  std::map<CheckOutSlot, CheckedOut> marks_;
  HashSet<CheckOutNumber> numbers_;
  std::int64_t count_ = 0;  // Of all that were ever made. A mark's `since` is its place among them.
};

}  // namespace strake::core
