#pragma once
#include "store/space/space.hpp"

namespace strake::storage {

// The room for the images that some redo will leave behind for revisions. That depends on this
// store's pages, and not only on the redo. Use it where the redo is admitted to the log.
class RevisionRoom {
 public:
  explicit RevisionRoom(PageIndex& index) : index_(index) {}

  // In the order of the log.
  void add(const Redo& part);
  [[nodiscard]] Space::Demand added_to(Space::Demand demand) const;
  // Once the redo has been admitted. The room counts as taken from then on.
  void promise() const;

 private:
  PageIndex& index_;
  std::vector<std::pair<PageId, std::uint64_t>> images_;  // With their sizes.
  unsigned new_revisions_ = 0;
};

}  // namespace strake::storage
