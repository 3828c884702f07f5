#pragma once
#include <atomic>
#include <optional>
#include <vector>

#include "base/containers.hpp"
#include "protocol/replies.hpp"

namespace strake::core {

// Allocates page numbers, and serial numbers within pages. The caller must force the changed extent
// before telling the client, so that no id is allocated again after a restart.
class SpaceMap {
 public:
  explicit SpaceMap(std::vector<Extent> extents);

  [[nodiscard]] const Extent& operator[](ExtentIndex index) const { return extents_[index]; }
  [[nodiscard]] const std::vector<Extent>& all() const { return extents_; }
  [[nodiscard]] bool exists(ExtentIndex index) const { return index < extents_.size(); }
  [[nodiscard]] bool exists(FileId file) const { return files_.contains(file); }
  [[nodiscard]] const auto& extents_of(FileId file) const { return files_.at(file); }
  // The end of the last extent. Any thread may read it.
  [[nodiscard]] const std::atomic<PageId>& page_limit() const { return page_limit_; }
  // Whether the page and the serials have been handed out.
  [[nodiscard]] bool issued(const PageRedo& redo) const;
  [[nodiscard]] bool issued(ObjectId id) const { return strake::issued(extents_, id); }

  // From 1 to `count` pages of an existing file, or of a new one. Nothing if numbers have run out.
  [[nodiscard]] std::optional<protocol::FreshPages> take_pages(std::optional<FileId> file,
                                                               std::uint32_t count);
  // None, once the extent's have run out.
  [[nodiscard]] protocol::Serials take_serials(ExtentIndex index);
  // The first of fresh_serials that are new to every page of the extent. The last quarter of its
  // serials is kept for take_serials().
  [[nodiscard]] std::optional<Serial> take_serials_to_refill(ExtentIndex index);
  // On a standby: the primary has handed these out.
  void follow(ExtentIndex index, const Extent& extent);

 private:
  FileId add_extent(std::optional<FileId> file);

  std::vector<Extent> extents_;
  HashMap<FileId, SmallVector<ExtentIndex, 1>> files_;
  std::atomic<PageId> page_limit_;
};

}  // namespace strake::core
