#include "store/state/page_owners.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace strake::storage {

void PageOwners::note_extent(ExtentIndex index, const Extent& extent) {
  const MutexLock lock(mutex_);
  std::atomic<Block*>& block = blocks_.at(index / block_extents);
  if (block == nullptr) block = &kept_blocks_.emplace_back();
  Slot& slot = (*block)[index % block_extents];
  if (is_system(extent.file)) {
    if (slot.system == nullptr) {
      system_extents_.emplace_back().index = index;
      slot.system = &system_extents_.back();
      encoded_bytes_ += encoded_size(ExtentOwners{});
    }
    std::uint32_t& pages = slot.system.load()->pages;
    if (const std::uint32_t handed_out = std::min(extent.pages, extent_pages); handed_out > pages) {
      encoded_bytes_ += (handed_out - std::exchange(pages, handed_out)) * Owner::stored_size;
    }
  }
  slot.file = static_cast<std::uint64_t>(extent.file);
}

PageOwners::SystemExtent* PageOwners::system_extent(ExtentIndex index) const {
  const Slot* slot = find(index);
  return slot != nullptr ? slot->system.load(std::memory_order_acquire) : nullptr;
}

void PageOwners::set(OwnerOrder order) {
  SystemExtent* extent = system_extent(extent_of(order.page));
  if (extent == nullptr || !order.owner.is_known()) return;
  const std::size_t place = order.page % extent_pages;
  const Owner present = extent->at(place);
  // Whoever found that nothing refers to the page may have looked before it was first written.
  if (order.owner.kind() == Owner::Kind::nobody && present.is_known()) return;
  if (present == order.owner) return;
  extent->kinds[place] = changing;
  extent->values[place] = order.owner.value();
  extent->kinds[place] = order.owner.kind();
  extent->changed_at = ++changes_;
}

Owner PageOwners::owner_at(const SystemExtent& extent, std::size_t place) const {
  const Owner::Kind kind = extent.kinds[place];
  const Owner owner(kind, extent.values[place]);
  if (kind != changing && kind == extent.kinds[place]) return owner;
  const MutexLock lock(mutex_);
  return extent.at(place);
}

void PageOwners::obey(const PageRedo& orders) try {
  const std::vector<OwnerOrder> all = orders_in(orders);
  const MutexLock lock(mutex_);
  for (const OwnerOrder order : all) set(order);
} catch (const Malformed&) {
  return;  // The core refuses such redo, but to the store it is a change like any other.
}

void PageOwners::restore(const ExtentOwners& saved) {
  if (saved.owners.size() > extent_pages) throw Malformed("an extent has too many owners");
  const MutexLock lock(mutex_);
  for (PageId page = saved.extent * extent_pages; const Owner owner : saved.owners) {
    set({page++, owner});
  }
}

Owner PageOwners::owner_of(PageId page) const {
  // The catalogue's roots have even numbers, and the first leaf of each is the next page.
  if (page < system_pages) return {Owner::Kind::tree, page - page % 2};
  const SystemExtent* extent = system_extent(extent_of(page));
  return extent != nullptr ? owner_at(*extent, page % extent_pages) : Owner();
}

PageOwners::Changes PageOwners::changes_after(std::uint64_t through) const {
  MutexLock lock(mutex_);
  Changes changes{.through = changes_};
  for (const SystemExtent& extent : system_extents_) {
    if (extent.changed_at > through) changes.extents.push_back(extent.index);
  }
  lock.unlock();
  std::ranges::sort(changes.extents);
  return changes;
}

ExtentOwners PageOwners::of_extent(ExtentIndex index) const {
  const SystemExtent* extent = system_extent(index);
  std::vector<Owner> owners(extent != nullptr ? extent_pages : 0);
  for (std::size_t place = 0; place < owners.size(); ++place)
    owners[place] = owner_at(*extent, place);
  while (!owners.empty() && !owners.back().is_known()) owners.pop_back();
  return {index, std::move(owners)};
}

std::uint64_t PageOwners::change_count() const {
  const MutexLock lock(mutex_);
  return changes_;
}

}  // namespace strake::storage
