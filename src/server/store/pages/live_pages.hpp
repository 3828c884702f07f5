#pragma once
#include "store/pages/chain.hpp"
#include "store/pages/live_table.hpp"
#include "store/reclaimer.hpp"

namespace strake::storage {

// Keeps each chain's LivePage in step with the chain, and lists it for readers. A page becomes live
// when it is read, and stays so while it is read and its newest image is cached.
// Each call needs the chain's mutex.
class LivePages {
 public:
  LivePages(std::uint64_t memory_bytes, Reclaimer& reclaimer)
      : table_(memory_bytes), reclaimer_(reclaimer) {}

  [[nodiscard]] const LiveTable& table() const { return table_; }

  // For a live page that another has pushed out of the table.
  void list(const Chain& chain) { table_.list(*chain.live.page); }
  // Makes the page live. Fails if too much redo follows `image`, the chain's newest cached one.
  [[nodiscard]] bool revive(PageId id, Chain& chain, Version& image);
  // For the version that has just been appended to a live chain. The page may cease to be live.
  void advance(Chain& chain);
  // Moves a live page on to this version's image, if that is later than its own. It ceases to be
  // live if the version is not cached, or nobody has read the page of late.
  void rebase(Chain& chain, Version& image);
  void drop(Chain& chain);

 private:
  void replace(Chain& chain, LivePage::Owned successor, ImageCache::Entry* image);

  LiveTable table_;
  Reclaimer& reclaimer_;
};

}  // namespace strake::storage
