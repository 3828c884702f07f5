#pragma once
#include "store/pages/chain.hpp"
#include "store/revisions/revision_table.hpp"

namespace strake::storage {

// What a checkpoint keeps of one page's images. It overrides any earlier row for the page.
struct KeptRow {
  struct Version {
    CommitNumber commit = 0;
    std::uint64_t location = 0;
  };
  PageId page = 0;
  std::vector<Version> versions;  // Ascending.
};

// The former base images that revisions see, at 16 bytes of memory each. They stay where they were
// written, and need no log. No I/O. Thread-safe, but calls that are given a page's chain must be
// made under that chain's latch.
//
// 1. A page's base never skips a version that a revision sees. So that version is either kept here,
//    or is the base plus some unfolded changes, or is that of a page that had never been written.
// 2. A chain may name the same image, for a snapshot. Its space is released when neither does.
// 3. A page is listed as changed before an image is released, and before the page table names a
//    base that has replaced one.
class KeptImages {
 public:
  using Stored = Chain::Stored;
  using Versions = SmallVector<Stored, 4>;

  explicit KeptImages(const RevisionTable& revisions) : revisions_(revisions) {}

  // The version that the state at `commit` sees, if that is a revision's and the chain lacks it.
  [[nodiscard]] std::optional<Stored> instead_of(PageId id, const Chain& chain,
                                                 CommitNumber commit) const;
  [[nodiscard]] Versions of(PageId id) const;

  // The chain, whose base was `former`, has just been given `image`.
  void on_stored(PageId id, const Chain& chain, Stored former, Stored image, Leavings& left);
  // Lets go of the images that no revision sees any more.
  void prune(PageId id, const Chain& chain, Leavings& left);
  // Takes the images that are kept here out of what a chain has let go of.
  void hold_back(PageId id, Leavings& left) const;

  // For checkpoints: the pages that have changed since the last call, and those that have any.
  [[nodiscard]] PageSet take_changed();
  [[nodiscard]] PageSet pages() const;
  [[nodiscard]] KeptRow row(PageId id) const;
  // During recovery. The second follows for each page, once its base and the revisions are known,
  // and gives the images that still count.
  void restore(const KeptRow& row);
  [[nodiscard]] Versions settle(PageId id, CommitNumber base);

  [[nodiscard]] std::uint64_t memory_bytes() const { return count_ * sizeof(Entry); }
  [[nodiscard]] std::uint64_t disk_bytes() const { return disk_bytes_; }

 private:
  struct Entry {
    std::uint64_t place : 8;  // Of the page in its extent.
    std::uint64_t commit : 56;
    Location location;
  };

  // Of those before `base`, the versions that a revision sees.
  [[nodiscard]] Versions still_seen(PageId id, const Versions& versions, CommitNumber base) const;
  void set(PageId id, const Versions& versions, bool changed);

  const RevisionTable& revisions_;
  mutable Latch latch_;
  // Each list ascends by page, and then by commit.
  HashMap<ExtentIndex, std::vector<Entry>> extents_ STRAKE_GUARDED_BY(latch_);
  PageSet changed_ STRAKE_GUARDED_BY(latch_);
  std::atomic<std::uint64_t> count_ = 0;
  std::atomic<std::uint64_t> disk_bytes_ = 0;
};

}  // namespace strake::storage
