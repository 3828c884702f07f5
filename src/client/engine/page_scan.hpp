#pragma once
#include <deque>

#include "engine/work.hpp"

namespace strake::client {

// Streams the pages of a file, reading ahead, without filling the cache. In an update it locks
// the file and shows the transaction's own changes. Must not outlive the Work.
class PageScan {
 public:
  struct Step {
    PageId id;
    Page page;
    bool changed = true;  // Otherwise `page` is left out.
  };

  PageScan(Work& work, FileId file);  // Throws NotFound for an id that no file ever had.
  // With `since`, the server sends only the pages that have changed after that commit.
  PageScan(Work& view, std::span<const PageRun> runs, std::optional<CommitNumber> since = {});
  [[nodiscard]] std::optional<Step> next();
  // For a scan that has its connection to itself. A busy server's delays then cannot shrink its
  // requests to a page each.
  void allow_queueing(Duration span) { queueing_allowed_ = span; }

 private:
  struct Batch {
    PageRun pages;
    std::shared_ptr<Call> call;
  };

  void read_ahead();
  void adapt(Duration latency);

  Work& work_;
  std::optional<CommitNumber> since_;
  std::deque<PageRun> unasked_;
  std::deque<Batch> asked_;
  std::vector<protocol::PageReply> arrived_;
  std::size_t next_ = 0;
  std::uint32_t batch_pages_ = 8;
  // How long the scan may make the connection's other messages queue behind its pages.
  Duration queueing_allowed_ = std::chrono::milliseconds(10);
  Duration best_latency_ = Duration::max();
};

}  // namespace strake::client
