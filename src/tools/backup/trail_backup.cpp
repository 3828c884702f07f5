#include "backup/trail_backup.hpp"

namespace strake::backup {

void TrailCopier::copy_through(const protocol::Inventory& state,
                               const std::function<void(std::size_t)>& pace) {
  constexpr std::uint32_t any_number = std::numeric_limits<std::uint32_t>::max();
  for (bool more = true; more;) try {
      const trail::Listing listing = client_.list(
          protocol::ListCommits{.after = next_, .entries = any_number, .through = state.commit});
      const std::uint64_t before = file_.end().offset;
      file_.add(listing);
      next_ = listing.next;
      more = listing.more;
      pace(file_.end().offset - before);
    } catch (const TrailGap& gap) {
      gaps_.emplace_back(gap.what());
      next_ = gap.next();
      more = next_.history != state.history || next_.commit < state.commit;
    }
}

}  // namespace strake::backup
