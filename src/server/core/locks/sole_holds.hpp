#pragma once
#include <optional>
#include <span>

#include "base/containers.hpp"
#include "base/time.hpp"
#include "core/locks/lock.hpp"

namespace strake::core {

// One locker's locks on the pages to which no other locker has come. Nearly all locks stay so, and
// nobody ever looks at them. So they are only a list of grants, in which a grant costs one append.
//
// Each grant has all that the locker then held on its page. The earlier ones are kept for their
// dates.
class SoleHolds {
 public:
  using Place = std::uint32_t;  // Of a page's latest grant.

  void reserve(std::size_t pages);
  // The first grant on a page.
  [[nodiscard]] Place add(PageId page, const ObjectSet* read, const ObjectSet* write, Time now);
  // A later one. Gives `held` if that covers it, and nothing if the hold would be dear to copy.
  [[nodiscard]] std::optional<Place> widen(Place held, const ObjectSet* read,
                                           const ObjectSet* write, Time now);
  void remove(Place place);
  // Removes up to `most` grants, and calls `each(PageId)` for the pages that are thereby given up.
  template <class Each>
  void remove_last(std::size_t most, Each each) {
    for (; most > 0 && !grants_.empty(); --most, grants_.pop_back()) {
      if (grants_.back().is_latest) each(grants_.back().page);
    }
    if (!grants_.empty()) return;
    ranges_.clear();
    pages_ = runs_ = weight_ = 0;
  }

  [[nodiscard]] Lock lock(Place place) const;
  [[nodiscard]] std::optional<Serial> first_written(Place place, const ObjectSet& among) const;
  [[nodiscard]] bool writes(Place place) const { return grants_[place].writes > 0; }
  // Calls `each(Time, Lock)` for the grants that made the hold, oldest first.
  template <class Each>
  void for_each_grant(Place place, Each each) const {
    SmallVector<Place, most_grants> earlier{place};
    while (grants_[earlier.back()].depth > 0) earlier.push_back(grants_[earlier.back()].previous);
    for (; !earlier.empty(); earlier.pop_back())
      each(grants_[earlier.back()].when, lock(earlier.back()));
  }
  // Calls `each(PageId, bool reads, bool writes, Time)` for every grant, oldest first.
  template <class Each>
  void for_each_grant(Each each) const {
    for (const Grant& grant : grants_)
      each(grant.page, grant.reads > 0, grant.writes > 0, grant.when);
  }

  [[nodiscard]] bool empty() const { return grants_.empty(); }
  [[nodiscard]] std::size_t pages() const { return pages_; }
  // The sums of Lock::runs() and Lock::weight(), with the weight of what has been outdated.
  [[nodiscard]] std::size_t runs() const { return runs_; }
  [[nodiscard]] std::size_t weight() const { return weight_; }

 private:
  using Ranges = std::span<const ObjectSet::Range>;
  static constexpr std::size_t most_grants = 8;  // On one page.

  struct Grant {
    Time when;
    PageId page = 0;
    Place previous = 0;
    std::uint32_t first_range = 0;  // The ranges that it reads, and then those that it writes.
    std::uint32_t reads = 0;
    std::uint32_t writes = 0;
    std::uint8_t depth = 0;  // So many earlier grants lead to it.
    bool is_latest = true;
  };

  [[nodiscard]] static Ranges ranges_of(const ObjectSet* objects) {
    return objects != nullptr ? Ranges(objects->ranges().data(), objects->ranges().size())
                              : Ranges();
  }
  [[nodiscard]] Ranges read_by(const Grant& grant) const {
    return {ranges_.data() + grant.first_range, grant.reads};
  }
  [[nodiscard]] Ranges written_by(const Grant& grant) const {
    return {ranges_.data() + grant.first_range + grant.reads, grant.writes};
  }
  // Says how many ranges that took.
  std::uint32_t append_union(Ranges one, Ranges other);
  Place append(const Grant& grant);

  std::size_t pages_ = 0;
  std::size_t runs_ = 0;
  std::size_t weight_ = 0;
  SmallVector<Grant, 16> grants_;
  SmallVector<ObjectSet::Range, 32> ranges_;
};

}  // namespace strake::core
