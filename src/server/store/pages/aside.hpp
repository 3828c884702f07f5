#pragma once
#include <functional>
#include <map>

#include "base/mutex.hpp"
#include "model/aside.hpp"
#include "model/redo.hpp"
#include "store/pages/page_version.hpp"
#include "store/pages/slabs.hpp"

namespace strake::storage {

// A version of a page that takes no read to keep: where its image is, and the redo since.
struct KeptVersion {
  CommitNumber base_commit = 0;
  std::uint64_t base_location = 0;
  std::vector<std::uint64_t> places;  // Of the base, and of any images that it rests on.
  std::vector<std::vector<std::byte>> changes;
};

struct AsideImage {
  AsidePage about;
  KeptVersion version;
};

struct AsideImages {
  CommitNumber through = 0;  // They show the effect of all commits up to this one.
  std::vector<AsideImage> images;
};

// The pages that commits have set aside (see model/aside.hpp). The places of their images are not
// reused until they are given up, or mended. No I/O. Thread-safe, but only one thread may note
// commits.
class Aside {
 public:
  // Gives the page's newest version, and retains its places.
  using Keep = std::function<KeptVersion(PageId)>;
  Aside(Slabs& slabs, Keep keep) : slabs_(slabs), keep_(std::move(keep)) {}

  // Call it before any of the commit is indexed. So a checkpoint that takes this list after its
  // rows has each version that replaying the log could no longer find.
  void note(CommitNumber commit, std::span<const Redo* const> parts);
  // Whether the commit orders any page to be set aside.
  [[nodiscard]] static bool sets_aside(std::span<const Redo* const> parts);
  // Puts a whole image of that version, whose place is in use, in the place of what was kept.
  void mend(const PageVersion& version, Location whole);
  // Of one page, or of all.
  [[nodiscard]] AsideImages list(std::optional<PageId> page = {}) const;
  // During recovery: the list of a checkpoint. Their places are left for the caller to count.
  void restore(const AsideImages& list);
  // The most that its list takes in a checkpoint.
  [[nodiscard]] std::uint64_t encoded_bytes() const { return encoded_bytes_; }

 private:
  // These need the mutex.
  void obey(CommitNumber commit, const PageRedo& orders) STRAKE_REQUIRES(mutex_);
  void note_change(CommitNumber commit, const PageRedo& redo) STRAKE_REQUIRES(mutex_);
  void add(AsideImage image) STRAKE_REQUIRES(mutex_);

  Slabs& slabs_;
  const Keep keep_;
  mutable Mutex mutex_;
  std::map<PageId, std::vector<AsideImage>> pages_ STRAKE_GUARDED_BY(mutex_);  // The newest first.
  CommitNumber through_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::atomic<bool> any_ = false;
  std::atomic<std::uint64_t> encoded_bytes_ = 0;
};

}  // namespace strake::storage
