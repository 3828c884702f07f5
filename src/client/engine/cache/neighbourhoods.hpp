#pragma once
#include <array>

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
  // A transaction has read a copy that had been used before, and `more` of it than any had. It
  // counts once for each value of that.
  void on_reread(PageId page, protocol::Key reader, bool more, Time now);
  // Of a notice, which is `stray` if it names nothing that the program has read. Says whether the
  // neighbourhood has now proved to be interleaved.
  [[nodiscard]] bool on_notice(PageId page, bool stray, Time now);
  void take_for_interleaved(PageId page, Time now);

  // Whether the program keeps reading the same objects there.
  [[nodiscard]] bool is_settled(PageId page) const;
  // Whether it keeps coming to objects there that are new to it.
  [[nodiscard]] bool is_explored(PageId page) const;
  // Whether others write objects there that lie among the program's own, and seldom those.
  [[nodiscard]] bool is_interleaved(PageId page) const;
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
    Time last_read = Time::min();
    std::array<protocol::Key, 2> last_readers{};  // Of the same objects, and of more.
    int sameness = 0;  // Rises while transactions read what has been read before.
    int strays = 0;    // Rises while notices are stray.
    bool interleaved = false;
  };

  [[nodiscard]] Record& record_for(PageId page, Time now);

  HashMap<PageId, Record> records_;
  std::size_t sweep_at_ = 0;  // At this size, those that nothing has touched for long are dropped.
};

}  // namespace strake::client
