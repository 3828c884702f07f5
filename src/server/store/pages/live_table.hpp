#pragma once
#include <array>
#include <atomic>
#include <vector>

#include "store/pages/live_page.hpp"

namespace strake::storage {

// Finds a LivePage by its id, with no lock. A page's place follows from its id, so the memory
// misses for many pages can overlap. Pages that share a place push each other out, and are listed
// again from their chains. It owns no page. Thread-safe.
class LiveTable {
 public:
  // It takes memory only as it is used, and at most 16 bytes for each page that would fit.
  explicit LiveTable(std::uint64_t memory_bytes);
  LiveTable(const LiveTable&) = delete;
  LiveTable& operator=(const LiveTable&) = delete;
  ~LiveTable();

  // These two need the mutex of the page's chain. The successor may be null.
  void list(const LivePage& page);
  void replace(const LivePage& page, const LivePage* successor);

  // The caller holds a Reclaimer::Guard for as long as it uses the result.
  [[nodiscard]] const LivePage* find(PageId id) const {
    const LivePage* page = listed_at(id);
    return page != nullptr && page->id() == id ? page : nullptr;
  }

  // Each starts a memory miss. Call the first for several pages, and then the second.
  void warm_place(PageId id) const {
    if (const Place* place = place_of(id)) warm_one(*place);
  }
  void warm_page(PageId id) const {
    if (const LivePage* page = listed_at(id)) LivePage::warm_header(page);
  }

 private:
  using Place = std::atomic<const LivePage*>;
  static constexpr std::size_t block_places = 512;
  using Block = std::array<Place, block_places>;

  // Files often use only the first pages of their extents. So each lap of the table is shifted.
  [[nodiscard]] std::size_t index_of(PageId id) const {
    constexpr std::uint64_t shift_per_lap = 37;
    return (id + (std::uint64_t{id} >> index_bits_) * shift_per_lap) & ((1UL << index_bits_) - 1);
  }
  // Null if its block has not been made.
  [[nodiscard]] Place* place_of(PageId id) const {
    const std::size_t index = index_of(id);
    Block* block = blocks_[index / block_places].load(std::memory_order_acquire);
    return block != nullptr ? &(*block)[index % block_places] : nullptr;
  }
  [[nodiscard]] const LivePage* listed_at(PageId id) const {
    const Place* place = place_of(id);
    return place != nullptr ? place->load() : nullptr;
  }

  std::vector<std::atomic<Block*>> blocks_;  // A power of two. It owns them.
  const int index_bits_;
};

}  // namespace strake::storage
