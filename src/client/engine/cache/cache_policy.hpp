#pragma once
#include "engine/cache/neighbourhoods.hpp"
#include "engine/cache/page_cache.hpp"
#include "engine/cache/redo_accounts.hpp"
#include "engine/cache/refreshes.hpp"
#include "engine/cache/retention.hpp"

namespace strake::client {

// Decides what each cached copy is worth, from how often it is used and how often it changes:
//
//   unlikely to be used again           not tracked, or only until the update that reads it ends
//   used, and nothing near it changes   retained, so that using it takes no message
//   used more often than it changes     tracked, and refreshed with fetches that are going anyway
//   what changes near it is soon read   tracked, and kept whole by the redo that notices carry
//   changed more often than it is used  untracked, so that writers no longer send notices of it
//   changed many times for each use     for a while, not tracked even when it is fetched
//   others write what it does not read  narrow: it holds, and hears of, only what has been read
//   others write what it read long ago  narrowed again, without those objects
class CachePolicy {
 public:
  using Copy = PageCache::Copy;

  explicit CachePolicy(PageCache& cache) : cache_(cache) {}

  // Once for each transaction. It is `late` if that had made an exchange before it needed the page.
  void on_use(PageId page, Copy& copy, Time now, bool late);
  // A transaction that has made an exchange wants these objects, which are on one page. Says
  // whether any has changed. They are `alone` if no other that the same call wants had.
  bool on_want(std::span<const ObjectId> ids, bool alone);
  // The reply to this request has come, so its objects needed no redo.
  static void on_fetched(const protocol::PageRequest& request, Copy& copy);
  // The transaction is about to let go of its parts.
  void note_uses(const Footprint& footprint);
  // Says whether narrowing will spare the connection such recalls.
  bool on_recall(const protocol::PageObjects& recall, Time now);
  void on_callback() { to_release_all_ |= account_.on_callback(); }
  [[nodiscard]] bool take_wish_to_release_all() { return std::exchange(to_release_all_, false); }
  // Before the copy is outdated, or takes the change's redo.
  void on_change(const protocol::Change& change, Copy& copy, Time now);
  static void on_merge(Copy& copy, Time now);
  // A reply has brought a page that the cache had no tracked copy of, and gone into `copy`, if any.
  // `update` has asked for it, unless that is zero.
  void on_newcomer(const protocol::PageReply& reply, Copy* copy, protocol::Key update);
  // The update will read no more, so the copies that were tracked only for its sake can go.
  void dismiss_guests(protocol::Key update, CommitNumber horizon);
  // The session is about to send this.
  void on_commit(const PageRedo& redo, CommitNumber horizon, Time now);
  // Once a message has taken effect.
  void untrack_idle(CommitNumber horizon);

  [[nodiscard]] RetentionAccount& account() { return account_; }
  [[nodiscard]] const std::vector<PageId>& wants_redo_in() const {
    return redo_accounts_.in_credit();
  }
  [[nodiscard]] bool wants_redo_of(PageId page) const { return redo_accounts_.is_in_credit(page); }
  [[nodiscard]] bool is_dependable(PageId page) const {
    return neighbourhoods_.is_dependable(page);
  }

  // For a page that a transaction is about to fetch. There may be no copy. `in_use` says that the
  // transaction has been counted among its users already.
  [[nodiscard]] protocol::Keep keep_for(const protocol::PageRequest& request, Copy* copy, Time now,
                                        bool in_use = false);
  // For when a transaction first fetches, since a copy does not show what an open one has read of
  // it. Those that are `named` whole must wait.
  void narrow_planned(std::span<const protocol::PageRequest> named, CommitNumber horizon);
  // Adds to the fetch's upkeep what is to go along with it, with no bases yet.
  void add_requests(protocol::Fetch& fetch, Time now);

 private:
  [[nodiscard]] bool deserves_retaining(PageId page, const Copy& copy, unsigned uses,
                                        Time now) const;
  void consider_retaining(PageId page, Copy& copy, unsigned uses, Time now);
  [[nodiscard]] bool is_to_be_narrow(PageId page, const Copy& copy, Time now) const;
  [[nodiscard]] bool is_cured_by_narrowing(const protocol::PageObjects& recall, const Copy& copy,
                                           Time now) const;
  // A narrow copy gives up changed objects that have not been read since they last changed. Says
  // whether it has.
  bool sheds(PageId page, const ObjectSet& changed, Copy& copy, Time now);
  // These say whether the copy is to be narrowed, so that the notice says nothing more about it. A
  // `hit` names what it knows.
  bool narrows_for(const protocol::Change& change, bool hit, Copy& copy, Time now);
  bool note_strays(const protocol::Change& change, Copy& copy, Time now);
  void untrack(PageId page, Copy& copy, CommitNumber horizon);
  void add_confirmations(protocol::Fetch& fetch, Time now);
  void plan_to_narrow(PageId page, Usage& usage, Time now);
  void plan_to_narrow_around(PageId page, Time now);
  [[nodiscard]] bool takes_in(const protocol::PageRequest& request, Copy& copy, Time now);

  PageCache& cache_;
  Neighbourhoods neighbourhoods_;
  RetentionAccount account_;
  Refreshes refreshes_;
  RedoAccounts redo_accounts_;
  std::vector<PageId> to_retain_;
  std::vector<PageId> to_untrack_;
  std::vector<PageId> to_narrow_;
  std::vector<std::pair<protocol::Key, PageId>> guests_;
  Time last_shed_ = Time::min();  // Of objects that were taken in beside settled work.
  bool narrows_at_once_ = false;
  std::vector<PageId> to_release_;  // The first pages of neighbourhoods.
  bool to_release_all_ = false;
};

}  // namespace strake::client
