#pragma once
#include <atomic>
#include <vector>

#include "coherence/redo_wish.hpp"
#include "coherence/warm.hpp"
#include "protocol/replies.hpp"

namespace strake::coherence {

// The changes that one client has yet to see. The first of them have been sent. They are in commit
// order for each page, and those of one visible state all come before the next one's.
// A commit may add to thousands of these queues, so each is one array of words. Not thread-safe.
class ChangeQueue {
 public:
  void add(PageId page, CommitNumber commit, const ObjectSet& objects, RedoPlace logged);
  // Page `first + i` has changed entirely, for each bit `i` of `pages`. That counts as one change.
  void add_whole(PageId first, std::uint64_t pages, CommitNumber commit);
  // Any thread may call this at any time, to have the next addition meet no memory miss.
  void warm() const { warm_to_write(end_.load(std::memory_order_relaxed), 8 * sizeof(Word)); }

  // Gives those up to `commit` that have not been sent.
  [[nodiscard]] std::vector<protocol::Change> send_through(CommitNumber commit, RedoWish& wish);
  // Drops those up to `commit` that have been sent.
  void drop_through(CommitNumber commit);
  void clear();

  // One of the objects that a change has overwritten. `reads` ascend.
  [[nodiscard]] std::optional<ObjectId> overwritten(
      std::span<const protocol::PageObjects> reads) const;
  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  using Word = std::uint64_t;
  class Record;

  // Gives the room for one more change.
  [[nodiscard]] std::span<Word> extend(std::size_t words);
  void note_end();

  std::vector<Word> words_;
  std::size_t size_ = 0;
  std::atomic<Hint> end_ = 0;
  struct Sent {
    std::size_t words = 0;
    std::size_t changes = 0;
    CommitNumber newest = 0;
  } sent_;
};

}  // namespace strake::coherence
