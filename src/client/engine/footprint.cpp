#include "engine/footprint.hpp"

#include <algorithm>
#include <bit>

namespace strake::client {

// Neighbours that are both read make one range, whatever absent serials lie between them.
void Footprint::note_reads(const ReadMarks::Taken& taken) {
  Hold& hold = holds.at(taken.page);
  const Part& part = hold.part.value();
  for (std::uint64_t bits = taken.bits; bits != 0;) {
    const auto skipped = static_cast<unsigned>(std::countr_zero(bits));
    const auto count = static_cast<unsigned>(std::countr_one(bits >> skipped));
    bits &= ~std::uint64_t{0} << (skipped + count);
    const std::size_t first = taken.first_slot + skipped;
    const bool joins = first > 0 && hold.undisclosed.contains(part.image.serial(first - 1));
    const ObjectSet::Range all{part.image.serial(joins ? first - 1 : first),
                               part.image.serial(first + count - 1)};
    if (part.known.contains(all)) {
      note_read(taken.page, hold, all);
      continue;
    }
    for (std::size_t slot = first; slot < first + count; ++slot) {
      note_read(taken.page, hold, {part.image.serial(slot), part.image.serial(slot)});
    }
  }
}

void Footprint::note_read(PageId page, Hold& hold, ObjectSet::Range range) {
  if (hold.undisclosed.empty()) {
    if (undisclosed_pages.empty()) undisclosed_pages.reserve(holds.size());
    undisclosed_pages.push_back(page);
  }
  hold.undisclosed.add(range);
  hold.locked.add(range);
  ++uncounted_ranges;
}

std::vector<protocol::PageObjects> by_page(std::vector<ObjectId> ids) {
  std::ranges::sort(ids);
  std::vector<protocol::PageObjects> pages;
  pages.reserve(std::min<std::size_t>(ids.size(), 32));
  for (const ObjectId id : ids) {
    if (pages.empty() || pages.back().page != page_of(id)) pages.push_back({page_of(id)});
    pages.back().objects.add(serial_of(id));
  }
  return pages;
}

}  // namespace strake::client
