#include "store/pages/live_table.hpp"

#include "model/limits.hpp"

namespace strake::storage {

LiveTable::LiveTable(std::uint64_t memory_bytes)
    : blocks_(std::bit_floor(
          std::clamp<std::uint64_t>(2 * (memory_bytes / limits::page) / block_places, 1, 1 << 20))),
      index_bits_(std::countr_zero(blocks_.size() * block_places)) {}

LiveTable::~LiveTable() {
  for (const auto& block : blocks_) delete block.load();
}

void LiveTable::list(const LivePage& page) {
  if (place_of(page.id()) == nullptr) {
    auto made = std::make_unique<Block>();
    Block* none = nullptr;
    if (blocks_[index_of(page.id()) / block_places].compare_exchange_strong(none, made.get()))
      std::ignore = made.release();
  }
  Place& place = *place_of(page.id());
  if (place != &page) place = &page;
}

void LiveTable::replace(const LivePage& page, const LivePage* successor) {
  const LivePage* listed = &page;
  if (Place* place = place_of(page.id())) place->compare_exchange_strong(listed, successor);
}

}  // namespace strake::storage
