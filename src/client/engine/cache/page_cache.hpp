#pragma once
#include <deque>
#include <functional>
#include <vector>

#include "base/containers.hpp"
#include "engine/cache/guesses.hpp"
#include "engine/cache/newcomers.hpp"
#include "engine/cache/part.hpp"
#include "engine/cache/stored_cache.hpp"
#include "model/redo.hpp"
#include "protocol/replies.hpp"

namespace strake::client {

using protocol::Standing;
struct Footprint;

// The newest that the client has seen of all or part of some pages, within a limit of bytes.
//
// 1. What a copy knows has not changed since its `version`.
// 2. A tracked copy is current at the horizon: the state that the server's last message spoke of.
// 3. An untracked copy was current through `current_through`. It serves views of that time, and
//    lets the server send only what has changed.
// 4. The server is told when a copy stops being tracked, and until it has heard, nothing that it
//    sends of that page is cached (N8).
// 5. A tracked copy learns objects only from replies and from redo, as the server assumes (N18).
// 6. No copy is a remnant, since a damaged page may be mended with no commit to say so.
// 7. A copy that an earlier process has stored serves nobody. It is only the base of a fetch.
class PageCache {
 public:
  struct Copy : Part {
    Standing standing = Standing::untracked;
    bool narrow =
        false;  // The server knows which objects it holds, or will when it next tracks it.
    bool stored = false;  // By an earlier process, and the server has yet to confirm it.
    bool referenced = false;
    bool spared = false;  // By the clock, since it was last referenced.
    CommitNumber version = 0;
    CommitNumber current_through = 0;
    Usage usage;

    [[nodiscard]] bool tracked() const { return standing != Standing::untracked; }
    [[nodiscard]] bool valid_at(CommitNumber snapshot) const {
      return version <= snapshot && (tracked() || (snapshot <= current_through && !stored));
    }
  };

  explicit PageCache(std::size_t capacity) : newcomers_(capacity), capacity_(capacity) {}

  [[nodiscard]] Copy* find(PageId page) { return find_in(copies_, page); }
  // Starts bringing the copies of many pages into the processor's cache. Each step to an object is
  // a memory miss, and taking one step for all of them at a time lets those overlap.
  enum class Warm : std::uint8_t { copy, slots, image };
  template <class Items, class PageOf>
  void warm(Items&& items, PageOf page_of_item, Warm how_far = Warm::copy) {
    SmallVector<const Copy*, most_warmed> found;
    for (const auto& item : items) {
      const Copy* copy = find(std::invoke(page_of_item, item));
      if (copy == nullptr) continue;
      warm_one(*copy);
      found.push_back(copy);
      if (found.size() == most_warmed) break;
    }
    if (how_far == Warm::copy) return;
    for (const Copy* copy : found) {
      how_far == Warm::slots ? copy->image.warm_slots()
                             : strake::warm(copy->image.encoded().bytes(), limits::kib);
    }
  }
  // Takes in a tracked reply, and what it confirms of its request's base. Null if it may not.
  Copy* merge(const protocol::PageReply& reply, const Part& confirmed);
  // Keeps a whole page untracked, if that pushes out nothing better.
  void keep_if_room(PageId page, const Page& image, CommitNumber version);
  // The page as this session's own commit has left it.
  void rewrite(Copy& copy, Page image, const PageRedo& redo, CommitNumber commit);
  void recall(PageId page);
  void outdate(Copy& copy, const ObjectSet& objects);
  // One message's notices of tracked copies, which lie in commit order. Each page is built once.
  using Changes = SmallVector<std::pair<PageId, const protocol::Change*>, 64>;
  void take_changes(Changes& changes);
  void untrack(PageId page, Copy& copy, CommitNumber current_through);
  // Gives up a retained lock, by untracking the copy until the next fetch confirms it.
  void release(PageId page, Copy& copy, CommitNumber horizon);
  // Gives them all up, as message `number` tells the server. The copies stay tracked.
  void release_all(protocol::MessageNumber number);
  // Shrinks the copy to the objects that have been read, and has the next fetch confirm it as a
  // narrow one. Says whether it has: it does not if they are too many, or if nothing would be
  // gained.
  bool narrow(PageId page, Copy& copy, CommitNumber horizon);
  // Evicts down to the limit. A whole page is first shrunk to the objects that have been read.
  void trim();

  // The pages that have stopped being tracked since the last call, for message `number`.
  [[nodiscard]] std::vector<PageId> take_evicted(protocol::MessageNumber number);
  // Call before merging a message's pages.
  void note_seen(protocol::MessageNumber seen);

  // The session has ended, so the server tracks nothing any more.
  void untrack_all(CommitNumber horizon);
  // After that, if the account may have lost a right: all copies count as stored.
  void distrust_all();
  // One of the copies that were current then or were released, for the server to confirm.
  [[nodiscard]] std::optional<PageId> take_unconfirmed();
  void clear();
  // For the next process, and from the last. Nothing may be tracked.
  [[nodiscard]] std::vector<StoredCopy> copies_to_store(CommitNumber state) const;
  void take_stored(std::vector<StoredCopy> copies);
  // One of those that the server has yet to confirm. It gives each once.
  [[nodiscard]] std::optional<PageId> next_stored();
  // The server has said that the page, as its copy had it, is unchanged in that state.
  void confirm_stored(PageId page, CommitNumber state);

  // Changes whenever a page may have stopped being retained, or have changed.
  [[nodiscard]] std::uint64_t generation() const { return generation_; }
  void advance_generation() { ++generation_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::size_t capacity() const { return capacity_; }
  // Whether a guess would push nothing out.
  [[nodiscard]] bool has_room() const { return bytes_ <= room_limit(); }
  [[nodiscard]] Guesses& guesses() { return guesses_; }
  [[nodiscard]] Newcomers& newcomers() { return newcomers_; }
  // Whether the page is worth tracking. `copy` is the cache's, if it has one.
  [[nodiscard]] bool welcomes(PageId page, const Copy* copy) const {
    return (copy != nullptr && (copy->tracked() || copy->usage.proven)) ||
           newcomers_.is_welcome(page);
  }

 private:
  static constexpr std::size_t most_warmed = 256;

  struct Eviction {
    protocol::MessageNumber sent_in = 0;
    std::vector<PageId> pages;
  };

  [[nodiscard]] std::size_t room_limit() const { return capacity_ / 4 * 3; }
  Copy& find_or_add(PageId page);
  // Says whether the copy's image must now take the notice's redo.
  [[nodiscard]] bool take_change(Copy& copy, const protocol::Change& change);
  // To the objects that have been read, if that frees a quarter of it.
  void shrink(Copy& copy);
  void keep_only(Copy& copy, ObjectSet kept);
  // The caller takes it off the clock.
  void evict(PageId page, Copy& copy);
  void note_resized(Copy& copy, std::size_t old_size);

  HashMap<PageId, Copy> copies_;
  std::deque<PageId> clock_;  // Every copy, next to be evicted first.
  std::vector<PageId> evicted_;
  std::vector<Eviction> unseen_evictions_;
  std::vector<PageId> uncachable_;  // Sorted: the pages in both of those, as of note_seen().
  std::vector<PageId> unconfirmed_;
  std::vector<PageId> stored_;
  protocol::MessageNumber unseen_release_ = 0;  // Of all retained locks. Zero if there is none.
  Guesses guesses_;
  Newcomers newcomers_;
  std::size_t capacity_;
  std::size_t bytes_ = 0;
  std::uint64_t generation_ = 1;
};

}  // namespace strake::client
