#pragma once
#include <functional>

#include "engine/work.hpp"

namespace strake::client {

// Streams the pages of a file, as a PageStream does. In an update it locks the file and shows the
// changes that the transaction had made when it began. Must not outlive the Work.
class PageScan {
 public:
  struct Step {
    PageId id;
    Page page;
  };

  // Both leave out the pages below `first`. Throws NotFound for an id that no file ever had.
  PageScan(Work& work, FileId file, PageId first = 0);
  PageScan(Work& view, std::span<const PageRun> runs, PageId first = 0);
  [[nodiscard]] std::optional<Step> next();
  // Is shown each committed page as it comes, which is some way before next() gives it.
  void preview(std::function<void(PageId, const Page&)> show) { preview_ = std::move(show); }
  // Whether the transaction has changed the page since the scan began.
  [[nodiscard]] bool outdated(PageId page) const { return began_->contains(page); }

 private:
  Work& work_;
  std::shared_ptr<const WriteSet::Baseline> began_ = work_.writes_.baseline();
  PageStream stream_ = work_.stream();
  std::function<void(PageId, const Page&)> preview_;
  std::vector<protocol::PageReply> arrived_;
  std::size_t next_ = 0;
};

}  // namespace strake::client
