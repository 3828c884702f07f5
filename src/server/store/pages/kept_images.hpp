#pragma once
#include <map>

#include "base/containers.hpp"
#include "model/address.hpp"
#include "store/pages/location.hpp"

namespace strake::storage {

// A former base image that a revision sees. Checkpoints store this.
struct KeptImage {
  PageId page = 0;
  CommitNumber commit = 0;
  std::uint64_t location = 0;
  // The damaged images that it may rest on, as a remnant. It lists itself once it has failed to
  // read.
  std::vector<std::uint64_t> beneath;
};

// Lists such images, in 16 bytes each. They stay where they were written, and need no log. Not
// thread-safe.
//
// 1. A page's base never skips a version that a revision sees. So that version is either listed
//    here, or is the base or an unfolded one, or is that of a page that had never been written.
// 2. A chain may have the same image, for a snapshot. Its space is released when neither does.
// 3. A page's row is listed as changed before one of these is released.
class KeptImages {
 public:
  [[nodiscard]] bool empty() const { return groups_.empty(); }
  // The page's newest that is no later than `commit`.
  [[nodiscard]] std::optional<KeptImage> as_of(PageId page, CommitNumber commit) const;
  // Oldest first.
  [[nodiscard]] std::vector<KeptImage> of(PageId page) const;
  // Those that have any, in no order.
  [[nodiscard]] std::vector<PageId> pages() const;

  // It replaces any of the same version.
  void put(KeptImage image);
  void erase(const KeptImage& image);

 private:
  struct Entry {
    std::uint64_t key = 0;  // The page's place in its group, and then the commit.
    std::uint64_t location = 0;
  };

  [[nodiscard]] KeptImage image_of(PageId page, Entry entry) const;

  HashMap<PageId, std::vector<Entry>> groups_;  // Each ascends.
  std::map<std::pair<PageId, CommitNumber>, std::vector<std::uint64_t>> beneath_;
};

}  // namespace strake::storage
