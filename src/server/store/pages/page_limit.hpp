#pragma once
#include "store/backlog.hpp"
#include "store/pages/page_index.hpp"

namespace strake::storage {

// Keeps every page within limits::spilled_page without reading any on the commit path: it adds
// up the most that redo can grow a page, and has the page measured if that comes near the limit.
class PageLimit {
 public:
  PageLimit(PageIndex& index, Backlog& backlog) : index_(index), backlog_(backlog) {}

  [[nodiscard]] Admission check(const PageRedo& redo);
  // Growth counts here from when it is admitted until it has been indexed.
  void admit(const Redo& part);
  void indexed(const Redo& part);
  [[nodiscard]] std::uint64_t admitted_growth() const { return total_; }

 private:
  // Pages share counters, which can delay a commit but never refuses one.
  [[nodiscard]] std::atomic<std::uint64_t>& admitted(PageId page) {
    return admitted_[page % admitted_.size()];
  }

  PageIndex& index_;
  Backlog& backlog_;
  std::array<std::atomic<std::uint64_t>, 4093> admitted_{};
  std::atomic<std::uint64_t> total_ = 0;
};

}  // namespace strake::storage
