#include "store/space/revision_room.hpp"

namespace strake::storage {

void RevisionRoom::add(const Redo& part) {
  if (const auto order = revision_order_in(part)) {
    new_revisions_ += std::holds_alternative<RevisionDrop>(*order) ? 0 : 1;
    return;
  }
  // A revision that is in the log, but not yet in the table, will see every page that there is.
  const bool all_seen = new_revisions_ > 0 || index_.revisions().expects_more();
  if (!all_seen && index_.revisions().empty()) return;
  for (const PageRedo& redo : part.pages()) {
    const std::uint64_t bytes =
        all_seen ? index_.head(redo.page).size_bound() : index_.left_by_change(redo.page);
    if (bytes > 0) images_.emplace_back(redo.page, bytes);
  }
}

Space::Demand RevisionRoom::added_to(Space::Demand demand) const {
  for (const auto& [page, bytes] : images_) demand.pages += bytes;
  demand.kept_images += images_.size();
  return demand;
}

void RevisionRoom::promise() const {
  if (new_revisions_ > 0) index_.revisions().expect(new_revisions_);
  for (const auto& [page, bytes] : images_) index_.revisions().promise(page, bytes);
}

}  // namespace strake::storage
