#pragma once
#include <bitset>
#include <map>
#include <vector>

#include "model/address.hpp"

namespace strake::storage {

// A set of pages, at about 80 bytes for each extent that has any.
class PageSet {
 public:
  [[nodiscard]] bool empty() const { return extents_.empty(); }
  void add(PageId page) { extents_[extent_of(page)].set(page % extent_pages); }
  void add(const PageSet& other) {
    for (const auto& [extent, pages] : other.extents_) extents_[extent] |= pages;
  }

  // The lowest `most` pages from `first` on that are in any of the sets, ascending.
  [[nodiscard]] static std::vector<PageId> lowest(std::span<const PageSet* const> sets,
                                                  PageId first, std::size_t most);
  // Removes whole extents until it has at least `count` pages, or all.
  [[nodiscard]] std::vector<PageId> take(std::size_t count);

 private:
  using Pages = std::bitset<extent_pages>;
  static void append(std::vector<PageId>& to, ExtentIndex extent, const Pages& pages, PageId first);

  std::map<ExtentIndex, Pages> extents_;
};

}  // namespace strake::storage
