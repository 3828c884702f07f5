#pragma once
#include <deque>
#include <vector>

#include "base/containers.hpp"
#include "protocol/replies.hpp"

namespace strake::client {

using protocol::Standing;

// The newest version that the client has seen of each of some pages, within a limit of bytes.
//
// 1. A tracked copy is current at the horizon: the state that the server's last message spoke of.
// 2. An untracked copy was current from its version through `current_through`. It serves views of
//    that time, and lets the server send only what has changed.
// 3. A pinned page is not evicted (C7).
class PageCache {
 public:
  struct Copy {
    Page image;
    CommitNumber version = 0;
    CommitNumber current_through = 0;
    Standing standing = Standing::untracked;
    bool referenced = false;

    [[nodiscard]] bool tracked() const { return standing != Standing::untracked; }
    [[nodiscard]] bool valid_at(CommitNumber snapshot) const {
      return version <= snapshot && (tracked() || snapshot <= current_through);
    }
  };

  explicit PageCache(std::size_t capacity) : capacity_(capacity) {}

  [[nodiscard]] Copy* find(PageId page) { return find_in(copies_, page); }
  void install(PageId page, Page image, CommitNumber version, Standing standing);
  void recall(PageId page);
  void outdate(PageId page, CommitNumber commit);
  void pin(PageId page) { ++pins_[page]; }
  void unpin(PageId page);
  // Evicts down to the limit.
  void trim();
  // The pages evicted since the last call. Outdated ones count: the server keeps their entries.
  [[nodiscard]] std::vector<PageId> take_evicted() { return std::exchange(evicted_, {}); }

  // The session has ended, so the server tracks nothing any more.
  void untrack_all(CommitNumber horizon);
  // Some of the copies that were current then, for the server to confirm.
  [[nodiscard]] std::vector<protocol::Copy> take_unconfirmed(std::size_t most);
  void clear();

  // Changes whenever a page may have stopped being retained, or have changed.
  [[nodiscard]] std::uint64_t generation() const { return generation_; }
  void advance_generation() { ++generation_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::size_t capacity() const { return capacity_; }

 private:
  HashMap<PageId, Copy> copies_;
  HashMap<PageId, std::uint32_t> pins_;
  std::deque<PageId> clock_;  // Every copy, next to be evicted first.
  std::vector<PageId> evicted_;
  std::vector<PageId> unconfirmed_;
  std::size_t capacity_;
  std::size_t bytes_ = 0;
  std::uint64_t generation_ = 1;
};

}  // namespace strake::client
