#pragma once
#include <deque>
#include <map>
#include <memory>

#include "engine/cache_store.hpp"
#include "engine/foresight.hpp"
#include "engine/page_cache.hpp"

namespace strake::client {

// What a client knows about the pages in its CacheStore. The server confirms and tracks them as it
// does copies in memory, so one can come into the PageCache ready to be read. This class holds no
// page's bytes, never waits, and needs the client's mutex.
//
// 1. A stored page is right in the state that its stamp names, and nothing more is assumed of it.
//    It is ignored unless that state is the server's, and no later than the horizon.
// 2. The server has said that the page did not change from `version` through `current_through`.
// 3. If an entry is tracked, the page has not changed from `version` through the horizon. The
//    server tracks the page, and retains it if the entry says so.
// 4. The server has one record for a page's entry and its copy in memory. So both hear of every
//    change and recall, and it is told of an eviction only once neither is tracked.
class DiskCache {
 public:
  DiskCache(PageCache& memory, std::shared_ptr<CacheStore> store)
      : memory_(memory), store_(std::move(store)) {}

  [[nodiscard]] CacheStore& store() const { return *store_; }
  [[nodiscard]] Scope scope() const { return scope_; }
  [[nodiscard]] std::uint64_t pages_restored() const { return pages_restored_; }

  // Sessions.
  void begin_session(Scope scope, const protocol::Welcome& welcome);
  void untrack_all();

  // A message from the server, in this order.
  void on_own_commit(PageId page);
  void on_notices(const protocol::Notices& notices);
  // Once the PageCache has taken what it will. `snapshot` is that of the view that asked, if one
  // did.
  void on_pages(const protocol::Pages& reply, std::optional<CommitNumber> snapshot);
  void on_horizon(CommitNumber horizon);

  // For the PageCache.
  [[nodiscard]] bool tracks(PageId page) const;
  void untrack(PageId page);

  // Reading from the store, for a transaction at `snapshot` if it has one.
  [[nodiscard]] bool has(PageId page) const { return entries_.contains(page); }
  // Whether the store may have more of the page than memory has, or a better standing for it.
  [[nodiscard]] bool may_improve(PageId page, std::optional<CommitNumber> snapshot) const;
  // What the store has of the page, if memory has it too.
  [[nodiscard]] std::optional<StoredPage> in_memory(PageId page) const;
  // Whether list() has given it, or it is of no use anyway.
  [[nodiscard]] bool is_listed(const PageStamp& stamp) const;
  void take_list(std::span<const PageStamp> stamps);
  // Puts it in the PageCache if that is an improvement, and says whether it did.
  bool restore(const StoredPage& stored, std::optional<CommitNumber> snapshot, bool bulk);
  void note_missing(PageId page);

  // Asking the server ahead of need.
  [[nodiscard]] Foresight& foresight() { return foresight_; }
  // Whether the page is stored, and the server has yet to be asked about it.
  [[nodiscard]] bool is_unconfirmed(PageId page) const;
  // Of those, the nearest to a page. With `to_retain`, also any that are only tracked.
  [[nodiscard]] std::vector<PageId> take_survey(PageId around, bool to_retain);
  // Some that a survey has found changed, other than those that are `fetched` anyway.
  [[nodiscard]] std::vector<PageId> take_changed(std::span<const PageId> fetched);
  void put_back_changed(PageId page);
  // These pages are being fetched, so they need no refresh, or no survey either.
  void forgo_refresh(std::span<const PageId> pages);
  void note_fetch(std::span<const PageId> pages);

 private:
  struct Entry {
    CommitNumber version = 0;
    CommitNumber current_through = 0;
    ObjectSet known;  // At least. Empty until it has been loaded or saved.
    Standing standing = Standing::untracked;
    // These steer costs, never answers.
    bool surveyed = false;  // Asking again in this session would tell nothing.
    bool asked_to_retain = false;
    bool changed = false;

    [[nodiscard]] bool tracked() const { return standing != Standing::untracked; }
  };

  [[nodiscard]] PageStamp stamp(PageId page, CommitNumber version) const;
  [[nodiscard]] bool is_servers(const PageStamp& stamp) const;
  // The entry for that version, in place of any other.
  Entry& entry_at(PageId page, CommitNumber version);
  void take_page(const protocol::PageReply& reply, std::optional<CommitNumber> snapshot);
  Entry& save(PageId page, CommitNumber version, const Part& part);
  void untrack(Entry& entry) const;
  // Also has the server stop, unless the copy in memory is tracked.
  void give_up(PageId page, Entry& entry);
  void keep_within_limits();

  PageCache& memory_;
  const std::shared_ptr<CacheStore> store_;
  Scope scope_{};
  std::vector<protocol::EpochStart> epochs_;
  CommitNumber horizon_ = 0;

  std::map<PageId, Entry> entries_;
  std::deque<PageId> tracked_;     // Oldest first. Some no longer are.
  std::deque<PageId> changed_;     // Likewise.
  std::vector<PageId> committed_;  // By this session, in the present message.
  std::vector<PageId> unwanted_;   // The server may be tracking these for nobody.
  Foresight foresight_;
  std::uint64_t pages_restored_ = 0;
};

}  // namespace strake::client
