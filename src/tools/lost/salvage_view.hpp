#pragma once
#include <set>

#include <strake/errors.hpp>

#include "engine/writing/work.hpp"

namespace strake::lost {

// The database as it would be if what is lost on its damaged pages were erased.
class SalvageView {
 public:
  // Those of the `suspects` that the update still finds damaged are the damaged pages.
  SalvageView(client::Work& update, std::vector<Extent> extents, const std::set<PageId>& suspects)
      : update_(update), extents_(std::move(extents)) {
    for (const PageId id : suspects) {
      if (!update_.read_page(id).whole()) damaged_.insert(id);
    }
  }

  [[nodiscard]] const std::set<PageId>& damaged() const { return damaged_; }
  // Throws Corrupt for damage that has come since, and Conflict for damage that has passed.
  [[nodiscard]] Page page(PageId id) const {
    Page page = update_.read_page(id);
    if (!damaged_.contains(id)) return page;
    if (page.whole()) {
      throw Conflict("a damaged page can be read again. Run the command again", object_id(id, 0));
    }
    return Remnant::known_part(page);
  }
  [[nodiscard]] FileId file_of(PageId page) const { return extents_.at(extent_of(page)).file; }

  // Those that exist now, and so all that the update has read of.
  template <class Visit>
  void for_each_tree_page(Visit visit) const {
    const auto now = client::Work(update_.client()).inventory(/*credentials=*/false);
    for (PageId first = 0; const Extent& extent : now.extents) {
      for (PageId i = 0; extent.file == tree_file && i < extent.pages; ++i) {
        if (first + i != check_out_page) visit(first + i);
      }
      first += extent_pages;
    }
  }

  // A damaged page counts as having some, since it may be read again.
  [[nodiscard]] bool has_objects_now(FileId file) const {
    client::Work view(update_.client());
    const auto now = view.inventory(/*credentials=*/false);
    for (PageId first = 0; const Extent& extent : now.extents) {
      for (PageId i = 0; extent.file == file && i < extent.pages; ++i) {
        const Page page = view.read_page(first + i);
        if (!page.whole() || page.count() > 0) return true;
        view.release();
      }
      first += extent_pages;
    }
    return false;
  }

 private:
  client::Work& update_;
  const std::vector<Extent> extents_;
  std::set<PageId> damaged_;
};

}  // namespace strake::lost
