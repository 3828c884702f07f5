#pragma once
#include <algorithm>
#include <vector>

#include "base/containers.hpp"
#include "model/address.hpp"

namespace strake::client {

// What changes to objects have replaced, as far as that is needed to tell how they stood at some
// moments. The moments share it: a change adds at most one `Value`, however many there are.
template <class Value>
class Replacements {
 public:
  using Moment = std::uint64_t;

  [[nodiscard]] Moment keep_present() { return kept_.emplace_back(++present_); }
  void forget(Moment moment) {
    kept_.erase(std::ranges::lower_bound(kept_, moment));
    if (kept_.empty() && !pages_.empty()) pages_ = Pages();
  }

  // Call before each change. `replaced()` gives the Value.
  template <class Replaced>
  void note(ObjectId id, Replaced replaced) {
    if (kept_.empty()) return;
    Changes& page = pages_[page_of(id)];
    Records& records = page.objects[serial_of(id)];
    if (records.empty() || records.back().after < kept_.back()) {
      if (records.size() == records.capacity()) prune(records);
      records.push_back({present_, replaced()});
    }
    changed_after_ = page.after = present_;
  }

  [[nodiscard]] bool changed_since(Moment moment) const { return changed_after_ >= moment; }
  [[nodiscard]] bool changed_since(Moment moment, PageId page) const {
    const Changes* changes = find_in(pages_, page);
    return changes != nullptr && changes->after >= moment;
  }
  // What the object was at a moment that is kept. Null if it has not changed since.
  [[nodiscard]] const Value* at(Moment moment, ObjectId id) const {
    const Changes* page = find_in(pages_, page_of(id));
    const Records* records = page != nullptr ? find_in(page->objects, serial_of(id)) : nullptr;
    return records != nullptr ? first_since(moment, *records) : nullptr;
  }
  // Calls `each` with that, for every object of the page that has changed since.
  template <class Each>
  void for_each_at(Moment moment, PageId page, Each each) const {
    if (!changed_since(moment, page)) return;
    for (const auto& [serial, records] : pages_.at(page).objects) {
      if (const Value* value = first_since(moment, records)) each(*value);
    }
  }

 private:
  // It holds for the moments up to `after` that the record before it does not reach.
  struct Record {
    Moment after = 0;
    Value value;
  };
  using Records = std::vector<Record>;
  struct Changes {
    Moment after = 0;  // The last moment before the page's last change.
    HashMap<Serial, Records> objects;
  };
  using Pages = HashMap<PageId, Changes>;

  static const Value* first_since(Moment moment, const Records& records) {
    const auto found = std::ranges::lower_bound(records, moment, {}, &Record::after);
    return found != records.end() ? &found->value : nullptr;
  }

  // Drops the records whose moments have all been forgotten. It leaves room for as many as remain,
  // so that it is seldom called.
  void prune(Records& records) const {
    Records needed;
    needed.reserve(std::max<std::size_t>(2 * std::min(records.size(), kept_.size()), 1));
    auto unserved = kept_.begin();
    for (Record& record : records) {
      const auto later = std::upper_bound(unserved, kept_.end(), record.after);
      if (std::exchange(unserved, later) != later) needed.push_back(std::move(record));
    }
    records = std::move(needed);
  }

  Pages pages_;
  std::vector<Moment> kept_;  // Ascending.
  Moment present_ = 0;
  Moment changed_after_ = 0;
};

}  // namespace strake::client
