#pragma once
#include <functional>

#include "engine/writing/work.hpp"

namespace strake::client {

// Streams the pages of a file, as a PageStream does. In an update it locks the file and shows the
// transaction's own changes. Must not outlive the Work.
class PageScan {
 public:
  struct Step {
    PageId id;
    Page page;
    bool changed = true;  // Otherwise `page` is left out.
  };

  // It leaves out the pages below `first`. Throws NotFound for an id that no file ever had.
  PageScan(Work& work, FileId file, PageId first = 0);
  // It keeps nothing in the cache. With `since`, the server sends only the pages that have changed
  // after that commit.
  PageScan(Work& view, std::span<const PageRun> runs, std::optional<CommitNumber> since = {});
  // Only locks the file. Returns the objects that the update has written there, ascending. For a
  // page that it has cleared unread, those are all that `other` has on it.
  [[nodiscard]] static std::vector<ObjectId> lock(Work& update, FileId file, Work& other);
  [[nodiscard]] std::optional<Step> next();
  // Is shown each committed page as it comes, which is some way before next() gives it.
  void preview(std::function<void(PageId, const Page&)> show) { preview_ = std::move(show); }
  // For a scan that has its connection to itself. A busy server's delays then cannot shrink its
  // requests to a page each.
  void allow_queueing(Duration span) { stream_.allow_queueing(span); }

 private:
  Work& work_;
  PageStream stream_ = work_.stream();
  std::function<void(PageId, const Page&)> preview_;
  std::vector<protocol::PageReply> arrived_;
  std::size_t next_ = 0;
};

inline constexpr std::uint64_t all_pages = std::uint64_t{1} << 32;

// The pages from `begin` up to `end` that were written after `since`, in a view that has a
// snapshot.
[[nodiscard]] std::vector<PageRun> pages_changed_since(Work& view, CommitNumber since,
                                                       std::uint64_t begin = 0,
                                                       std::uint64_t end = all_pages);

}  // namespace strake::client
