#pragma once
#include <deque>

#include "core/commit/hot_pages.hpp"

namespace strake::core {

// Tells caches what durable commits have changed. A popular page has a thousand to tell, so this
// is done outside the core. Thread-safe.
class Notifier {
 public:
  // Later commits wait for it. So after `most_notices` for one commit, it tells the
  // remaining holders only which runs of pages have changed.
  Notifier(coherence::CopyTable& copies, std::size_t most_notices)
      : copies_(copies), most_notices_(most_notices) {}

  // Before the commit enters the log. Its redo must last until it has been posted.
  void expect(CommitNumber commit, SessionId writer, std::span<const Redo> parts);
  // From one thread at a time.
  void post_through(CommitNumber durable, Time now);

  [[nodiscard]] std::vector<HotPages::Page> hottest(std::size_t count, Time now) const;

 private:
  struct Expected {
    CommitNumber commit = 0;
    SessionId writer = 0;
    std::span<const Redo> parts;
  };

  [[nodiscard]] SmallVector<Expected, 16> take_through(CommitNumber durable);
  void post(const Expected& expected, Time now);

  coherence::CopyTable& copies_;
  const std::size_t most_notices_;
  alignas(64) Latch expected_latch_;
  std::deque<Expected> expected_ STRAKE_GUARDED_BY(expected_latch_);
  alignas(64) mutable Latch hot_latch_;
  HotPages hot_pages_ STRAKE_GUARDED_BY(hot_latch_);
};

}  // namespace strake::core
