#pragma once
#include <map>
#include <string>

#include <strake/revision.hpp>

#include "base/mutex.hpp"
#include "store/pages/page_version.hpp"
#include "store/pages/slabs.hpp"

namespace strake::storage {

// An image that could not be read.
struct DamagedImage {
  PageId page = 0;
  std::uint64_t location = 0;
  std::string cause;  // Empty unless it has failed while the disk worked.
};

// The pages whose images could not be read, until a whole image of each is stored. The place of
// such an image is not reused meanwhile, since the error may pass, nor while an old version may
// rest on it. A page that has failed only in an outage is listed, but not confirmed, and nobody is
// told of it. No I/O. Thread-safe.
class Damage {
 public:
  explicit Damage(Slabs& slabs) : slabs_(slabs) {}

  // The image's place must still be in use.
  void add(DamagedImage image);
  // Gives the cause for an image, if it is listed.
  void confirm(const DamagedImage& image);
  // During recovery: the list of a checkpoint. Their places are left for the caller to count.
  void restore(const std::vector<DamagedImage>& images);
  // Once the page's row names a whole image, of this commit.
  void mend(PageId page, CommitNumber commit);
  // Once a page that is set aside has been mended, so that a checkpoint saves that too.
  void count_mend();
  // For a place that only the page's versions before `until` need. It must still be in use.
  void keep_for_old_versions(PageId page, Location location, CommitNumber until);
  // Once the page has no version before `oldest`.
  void drop_old_versions(PageId page, CommitNumber oldest);

  // These are for the images that only revisions see, whose places KeptImages holds on to. The
  // revisions before `until` see this one.
  void add_kept(PageVersion version, CommitNumber until);
  void confirm_kept(PageVersion version, const std::string& cause);
  // Once it has been stored whole, or let go of.
  void remove_kept(PageVersion version);
  [[nodiscard]] std::optional<PageVersion> next_kept_after(PageVersion version) const;

  [[nodiscard]] bool empty() const { return !any_ && !any_of_revisions_; }
  [[nodiscard]] bool has(PageId page) const;
  [[nodiscard]] bool is_confirmed(PageId page) const;
  [[nodiscard]] std::vector<std::uint64_t> locations(PageId page) const;
  // The most that its list takes in a checkpoint.
  [[nodiscard]] std::uint64_t encoded_bytes() const { return encoded_bytes_; }
  // Counts the pages that have been mended.
  [[nodiscard]] std::uint64_t mends() const { return mends_; }
  // The first damaged page after this one, going round.
  [[nodiscard]] std::optional<PageId> next_after(PageId page) const;
  // For the operator. Empty if no damage is confirmed.
  [[nodiscard]] std::string summary(std::span<const RevisionInfo> revisions) const;

  // A checkpoint calls the first of these before it copies any row, and the second after the last.
  // So its list has every image that one of its rows may need. The first gives mends().
  [[nodiscard]] std::uint64_t begin_checkpoint();
  [[nodiscard]] std::vector<DamagedImage> for_checkpoint() const;
  // Whether the last checkpoint's list is out of date.
  [[nodiscard]] bool changed() const { return changed_; }

 private:
  struct OfRevisions {
    CommitNumber until = 0;
    std::string cause;  // As in DamagedImage.
  };

  void keep(PageId page, std::uint64_t location, CommitNumber until) STRAKE_REQUIRES(mutex_);
  [[nodiscard]] std::string summary_of(std::span<const RevisionInfo> revisions) const
      STRAKE_REQUIRES(mutex_);

  Slabs& slabs_;
  mutable Mutex mutex_;
  std::map<PageId, std::vector<DamagedImage>> pages_ STRAKE_GUARDED_BY(mutex_);
  std::vector<DamagedImage> mended_ STRAKE_GUARDED_BY(mutex_);  // Since the last checkpoint began.
  // For each page and location, its `until`. No restart needs these.
  std::map<std::pair<PageId, std::uint64_t>, CommitNumber> kept_ STRAKE_GUARDED_BY(mutex_);
  std::map<PageVersion, OfRevisions> of_revisions_ STRAKE_GUARDED_BY(mutex_);
  std::atomic<bool> any_of_revisions_ = false;
  std::atomic<bool> any_ = false;
  std::atomic<bool> any_kept_ = false;
  std::atomic<bool> changed_ = false;
  std::atomic<std::uint64_t> encoded_bytes_ = 0;
  std::atomic<std::uint64_t> mends_ = 0;
};

}  // namespace strake::storage
