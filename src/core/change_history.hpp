#pragma once
#include <deque>
#include <optional>

#include "core/session.hpp"

namespace strake::core {

// Which objects the latest visible commits changed. It lets the server check a late report of a
// read, and refresh a copy by sending only what differs, without reading a page.
class ChangeHistory {
 public:
  ChangeHistory(std::size_t capacity, CommitNumber start)
      : capacity_(capacity), complete_after_(start) {}

  struct Change {
    CommitNumber commit = 0;
    SessionId writer = 0;
    Time when;
    ObjectSet objects;
  };

  void record(PageId page, Change change);
  // The page's objects that changed after `commit`, unless that is too long ago to tell.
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
  CommitNumber complete_after_;
};

}  // namespace strake::core
