#pragma once
#include <algorithm>

#include "base/containers.hpp"
#include "model/address.hpp"

namespace strake::client {

// Detects sequential cache misses, as when a transaction follows objects in the order of their
// creation, and repeated misses within a few pages.
class ReadAhead {
 public:
  // The pages to fetch along with one that has missed. None at first: a run of objects often
  // straddles two pages, and ends there.
  [[nodiscard]] PageRun after(PageId missed) {
    if (missed == last_missed_) return {};
    stretch_ = missed == expected_ ? stretch_ + 1 : 0;
    const std::uint32_t count = stretch_ < 2 ? 0 : (1U << std::min(stretch_, 5U)) - 1;
    last_missed_ = missed;
    expected_ = missed + 1 + count;
    return {missed + 1, count};
  }

  // The pages around one that the cache has no copy of, the second time that happens among them.
  // They cost about as much as one more miss. None for a transaction that has seldom missed.
  [[nodiscard]] PageRun around(PageId absent) {
    if (++absences_ <= few_absences || ++groups_[absent / group] != 2) return {};
    return {absent / group * group, group};
  }

 private:
  static constexpr std::uint32_t group = 16;
  static constexpr std::uint64_t few_absences = 8;

  std::uint64_t absences_ = 0;
  HashMap<PageId, std::uint32_t> groups_;
  PageId last_missed_ = 0;
  PageId expected_ = 0;
  std::uint32_t stretch_ = 0;
};

}  // namespace strake::client
