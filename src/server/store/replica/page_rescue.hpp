#pragma once
#include "store/pages/page_version.hpp"
#include "store/replica/awaited.hpp"
#include "store/store_parts.hpp"

namespace strake::storage {

// Replaces a member's damaged pages with other members' copies. Whoever reads such a page waits for
// that, and sees the damage only if no copy can be had. Thread-safe.
class PageRescue {
 public:
  explicit PageRescue(const StoreParts& parts);

  // As in Awaited.
  void listen(std::function<void()> on_wanted) { awaited_.listen(std::move(on_wanted)); }
  // What readers wait for, and then some of the other damaged pages, in turn. No I/O.
  [[nodiscard]] std::vector<PageVersion> wanted(std::size_t most, bool only_awaited);
  // The versions that are listed as damaged. No I/O.
  [[nodiscard]] std::vector<PageVersion> damaged() const;
  [[nodiscard]] bool present_is_sound() const {
    return !parts_.contents.index.damage().next_after(0);
  }
  // Those of the log, whether this member leads or follows.
  [[nodiscard]] std::vector<Epoch> epochs() const { return parts_.contents.ledger.epochs(); }
  // Whether the page has anything, and could be read without the disk.
  [[nodiscard]] bool is_cached(PageId page) const;

  // These wait for the disk. The last stores the copy if it is whole, and ends the wait for it.
  [[nodiscard]] bool disk_works() const { return parts_.contents.file.disk_works(); }
  [[nodiscard]] PageCopy read(const PageVersion& version) const;
  void take(const PageCopy& copy);

 private:
  void mend_aside(const PageVersion& version, Location whole);

  const StoreParts& parts_;
  Awaited<PageVersion, PageCopy> awaited_{parts_.disk};
  // The member's.
  PageId last_listed_ = 0;
  PageVersion last_kept_listed_;
};

}  // namespace strake::storage
