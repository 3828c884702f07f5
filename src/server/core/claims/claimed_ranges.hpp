#pragma once
#include <optional>
#include <set>

#include "model/object_set.hpp"
#include "protocol/requests.hpp"

namespace strake::core {

// One session's claims on one page. They may overlap, and a range costs the same to add or remove
// however many others it covers.
//
// A range's *level* is that of the smallest aligned block of 2^level serials that holds it. So the
// ranges of one block all cross its middle, and cover what lies between their outermost ends. Only
// the ends are kept.
class ClaimedRanges {
 public:
  struct Found {
    Serial serial = 0;
    protocol::Key claim = 0;  // One that covers it.
  };

  void add(protocol::Key claim, const ObjectSet& objects);
  void remove(protocol::Key claim, const ObjectSet& objects);
  [[nodiscard]] bool empty() const { return ends_.empty(); }
  // The lowest of the objects that is claimed.
  [[nodiscard]] std::optional<Found> overlap(const ObjectSet& objects) const;

 private:
  struct End {
    std::uint32_t level = 0;
    Serial serial = 0;
    protocol::Key claim = 0;
    auto operator<=>(const End&) const = default;
  };

  // The lowest claimed serial from `from` on: of one level's ranges, or of all.
  [[nodiscard]] std::optional<Found> first_from(Serial from, std::uint32_t level) const;
  [[nodiscard]] std::optional<Found> first_from(Serial from) const;

  std::set<End> ends_;
};

}  // namespace strake::core
