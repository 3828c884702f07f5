#pragma once
#include <deque>

#include "core/commit/hot_pages.hpp"

namespace strake::core {

// Tells caches what commits change. A popular page has a thousand to tell, so this is done outside
// the core, and if possible while the commit is being forced. A mailbox keeps each notice back
// until its commit is visible. Commits are posted in order, one at a time. Thread-safe.
class Notifier {
 public:
  // Later commits wait for it. So after `most_notices` for one commit, it tells the
  // remaining holders only which runs of pages have changed.
  Notifier(coherence::CopyTable& copies, std::size_t most_notices)
      : copies_(copies), most_notices_(most_notices) {}

  // Before the commit enters the log. Its redo must last until it has been posted.
  void expect(CommitNumber commit, SessionId writer, std::span<const Redo> parts);
  // Posts a few of the expected commits, unless another thread is doing so. The thread that has
  // just appended one does this best, since it has the redo and the pages' holders in its cache.
  void post_ahead(Time now);
  // Returns once every commit up to this one has been posted.
  void post_through(CommitNumber durable, Time now);

  [[nodiscard]] std::vector<HotPages::Page> hottest(std::size_t count, Time now) const;

 private:
  struct Expected {
    CommitNumber commit = 0;
    SessionId writer = 0;
    std::span<const Redo> parts;
  };

  [[nodiscard]] std::optional<Expected> take_next(CommitNumber latest);
  // Says whether any commit up to `latest` was left to post.
  bool post_next(CommitNumber latest, Time now);

  coherence::CopyTable& copies_;
  const std::size_t most_notices_;
  alignas(64) Latch expected_latch_;
  std::deque<Expected> expected_ STRAKE_GUARDED_BY(expected_latch_);
  alignas(64) Latch posting_latch_;
  std::atomic<bool> is_posting_ahead_ = false;
  std::atomic<CommitNumber> last_expected_ = 0;
  std::atomic<CommitNumber> posted_ = 0;
  alignas(64) mutable Latch hot_latch_;
  HotPages hot_pages_ STRAKE_GUARDED_BY(hot_latch_);
};

}  // namespace strake::core
