#pragma once
#include <algorithm>
#include <vector>

#include "core/sessions/session.hpp"

namespace strake::core {

// Finds the pages whose writes outdate the most copies in other caches, in constant space and time.
// Pages that share a slot wear each other down, so its counts are never too high.
class HotPages {
 public:
  // Counts cover the present period and the one before it.
  static constexpr Duration period = std::chrono::seconds(10);

  struct Page {
    PageId page = 0;
    SessionId last_writer = 0;
    std::uint64_t writes = 0;
    std::uint64_t outdated = 0;
  };

  void note(PageId page, SessionId writer, std::uint64_t outdated, Time now) {
    Slot& slot = slots_[page % slots_.size()];
    slot.age_to(now);
    if (slot.recent.page != page) {
      slot.hold -= std::min(slot.hold, outdated);
      if (slot.hold > 0) return;
      slot = {.epoch = slot.epoch};
    }
    slot.hold += outdated;
    slot.recent = {page, writer, slot.recent.writes + 1, slot.recent.outdated + outdated};
  }

  [[nodiscard]] std::vector<Page> hottest(std::size_t count, Time now) const {
    std::vector<Page> pages;
    for (Slot slot : slots_) {
      slot.age_to(now);
      slot.recent.writes += slot.earlier.writes;
      slot.recent.outdated += slot.earlier.outdated;
      if (slot.recent.writes > 0) pages.push_back(slot.recent);
    }
    const auto last = pages.begin() + static_cast<std::ptrdiff_t>(std::min(count, pages.size()));
    std::ranges::partial_sort(pages, last, std::greater{}, &Page::outdated);
    return {pages.begin(), last};
  }

 private:
  struct Slot {
    std::int64_t epoch = 0;  // The number of the period that `recent` counts.
    std::uint64_t hold = 0;  // What other pages must outdate to take the slot.
    Page recent;
    Page earlier;

    void age_to(Time now) {
      const std::int64_t present = now.time_since_epoch() / period;
      const std::int64_t passed = present - std::exchange(epoch, present);
      if (passed == 0) return;
      earlier = passed == 1 ? recent : Page{};
      hold = std::min(hold, earlier.outdated);
      recent.writes = recent.outdated = 0;
    }
  };

  std::vector<Slot> slots_{509};
};

}  // namespace strake::core
