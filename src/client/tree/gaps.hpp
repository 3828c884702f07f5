#pragma once
#include <string>

#include <boost/icl/interval_set.hpp>

#include "base/containers.hpp"
#include "model/branch.hpp"

namespace strake::tree {

// The ranges of keys that an update has locked and found empty. The leaves that it empties stay
// until it commits, so each of its scans would otherwise pass through them all again.
class Gaps {
 public:
  void add(PageId root, Key from, Key before) {
    gaps_[root].add(Set::interval_type::right_open(std::string(from), std::string(before)));
  }
  // Call for each key that the update adds.
  void fill(PageId root, Key key) {
    if (Set* set = find_in(gaps_, root)) set->subtract(std::string(key));
  }
  // Call when it rolls back.
  void clear() { gaps_.clear(); }

  // The least key, from this one on, that may exist.
  [[nodiscard]] std::string skip(PageId root, const std::string& key) const {
    const Set* set = find_in(gaps_, root);
    if (set == nullptr) return key;
    const auto gap = set->find(key);
    return gap != set->end() ? gap->upper() : key;
  }
  // The lowest bound that has the same keys below it as this one.
  [[nodiscard]] std::string skip_back(PageId root, const std::string& bound) const {
    const Set* set = find_in(gaps_, root);
    if (set == nullptr) return bound;
    auto gap = set->lower_bound(Set::interval_type(bound));
    if ((gap == set->end() || gap->lower() >= bound) && gap != set->begin()) --gap;
    if (gap == set->end() || gap->lower() >= bound || gap->upper() < bound) return bound;
    return boost::icl::is_left_closed(gap->bounds()) ? gap->lower() : gap->lower() + '\0';
  }

 private:
  using Set = boost::icl::interval_set<std::string>;

  HashMap<PageId, Set> gaps_;
};

}  // namespace strake::tree
