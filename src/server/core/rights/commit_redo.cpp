#include "core/rights/commit_redo.hpp"

#include <algorithm>

namespace strake::core {

CommitRedo::CommitRedo(std::span<const Redo> leading_parts, const Redo& last_part,
                       const storage::PageOwners& owners)
    : leading_parts_(leading_parts), last_part_(last_part), owners_(owners) {
  for (std::size_t index = 0; index <= leading_parts.size() && orders_.empty(); ++index) {
    if (const PageRedo* redo = owner_redo_in(part(index))) orders_ = orders_in(*redo);
  }
}

Owner CommitRedo::owner_of(PageId page) const {
  const auto order = std::ranges::lower_bound(orders_, page, {}, &OwnerOrder::page);
  return order != orders_.end() && order->page == page ? order->owner : owners_.owner_of(page);
}

Resource CommitRedo::resource_of(PageId page) const {
  const auto file = orders_.empty() ? std::nullopt : owners_.file_of(page);
  if (!file || !is_system(*file)) return owners_.resource_of(page);
  return owners_.resolve(owner_of(page), [this](PageId record) { return owner_of(record); });
}

const PageRedo* CommitRedo::find(PageId page) const {
  // A transaction keeps no leading part that is empty.
  const auto last_page = [](const Redo& part) { return part.pages().back().page; };
  const auto leading = std::ranges::lower_bound(leading_parts_, page, {}, last_page);
  const auto pages = (leading != leading_parts_.end() ? *leading : last_part_).pages();
  const auto found = std::ranges::lower_bound(pages, page, {}, &PageRedo::page);
  return found != pages.end() && found->page == page ? &*found : nullptr;
}

}  // namespace strake::core
