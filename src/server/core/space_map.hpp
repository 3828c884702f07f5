#pragma once
#include <optional>
#include <vector>

#include "base/containers.hpp"
#include "protocol/replies.hpp"

namespace strake::core {

// Deals out page numbers and serials. Whoever takes some must force the extent that changed
// before telling the client, so that no id is handed out again after a restart.
class SpaceMap {
 public:
  explicit SpaceMap(std::vector<Extent> extents);

  [[nodiscard]] const Extent& operator[](ExtentIndex index) const { return extents_[index]; }
  [[nodiscard]] const std::vector<Extent>& all() const { return extents_; }
  [[nodiscard]] bool exists(ExtentIndex index) const { return index < extents_.size(); }
  [[nodiscard]] bool exists(FileId file) const { return files_.contains(file); }
  [[nodiscard]] std::vector<PageRun> pages_of(FileId file) const;
  // Whether the page and the serials have been handed out.
  [[nodiscard]] bool issued(const PageRedo& redo) const;
  [[nodiscard]] bool issued(ObjectId id) const { return strake::issued(extents_, id); }

  // From 1 to `count` pages of an existing file, or of a new one. Nothing if numbers have run out.
  [[nodiscard]] std::optional<protocol::FreshPages> take_pages(std::optional<FileId> file,
                                                               std::uint32_t count);
  // None, once the extent's have run out.
  [[nodiscard]] protocol::Serials take_serials(ExtentIndex index);

 private:
  FileId add_extent(std::optional<FileId> file);

  std::vector<Extent> extents_;
  HashMap<FileId, SmallVector<ExtentIndex, 1>> files_;
};

}  // namespace strake::core
