#pragma once
#include <deque>
#include <optional>

#include "core/session.hpp"

namespace strake::core {

// Which objects the latest visible commits changed. It lets the server check a late report of a
// read, and refresh a copy by sending only what differs, without reading a page.
class ChangeHistory {
 public:
  explicit ChangeHistory(std::size_t capacity) : capacity_(capacity) {}

  struct Change {
    CommitNumber commit = 0;
    SessionId writer = 0;
    Time when;
    ObjectSet objects;
  };

  // Starts to remember a page's changes after `commit`. Record one at once. Pages that only their
  // writer caches are not worth following.
  void follow(PageId page, CommitNumber commit) { pages_.try_emplace(page, Changes{{}, commit}); }
  // Does nothing unless the page is followed, which it is until its changes are all forgotten.
  void record(PageId page, CommitNumber commit, SessionId writer, Time now,
              const ObjectSet& objects);
  // The page's objects that changed after `commit`, if that is known.
  [[nodiscard]] std::optional<ObjectSet> since(PageId page, CommitNumber commit) const;
  // The page's remembered changes, oldest first.
  [[nodiscard]] std::span<const Change> of(PageId page) const;

 private:
  static constexpr std::size_t per_page = 64;
  static constexpr std::size_t most_ranges = 64;

  struct Changes {
    SmallVector<Change, 1> list;
    CommitNumber complete_after = 0;
  };

  void forget_oldest();

  HashMap<PageId, Changes> pages_;
  std::deque<std::pair<PageId, CommitNumber>> order_;
  std::size_t capacity_;
};

}  // namespace strake::core
