#pragma once
#include "base/containers.hpp"
#include "model/limits.hpp"
#include "protocol/replies.hpp"

namespace strake::client {

// What other sessions have lately done to the pages that this one tracks. One page says too little
// too late, so each 64 neighbouring pages are judged together.
class Neighbourhoods {
 public:
  static constexpr PageId pages = limits::neighbourhood_pages;

  void on_change(const protocol::Change& change, Time now);
  // A change has taken objects from the cache that were wanted there.
  void on_loss(PageId page, Time now) { record_for(page, now).uses_since_loss = 0; }
  // Of a copy that is tracked and not retained, by the transaction that began then.
  void on_use(PageId page, Time began);

  // Whether two commits have lately changed it.
  [[nodiscard]] bool is_restless(PageId page, Time now) const;
  // Whether a commit has lately changed several of its pages. Fewer are a mere correction, as to a
  // catalogue.
  [[nodiscard]] bool is_worked_on(PageId page, Time now) const;
  // Whether so many transactions in a row have used it, with no loss, that the next one is
  // unlikely to hear of any.
  [[nodiscard]] bool is_dependable(PageId page) const;

 private:
  struct Record {
    CommitNumber commit = 0;
    Time last_change = Time::min();
    Time change_before = Time::min();
    Time last_use = Time::min();
    unsigned pages_changed = 0;  // By the last commit.
    unsigned uses_since_loss = 0;
  };

  [[nodiscard]] Record& record_for(PageId page, Time now);

  HashMap<PageId, Record> records_;
  std::size_t sweep_at_ = 0;  // At this size, those that nothing has touched for long are dropped.
};

}  // namespace strake::client
