#pragma once
#include "core/callbacks.hpp"
#include "core/change_history.hpp"
#include "core/hot_pages.hpp"
#include "core/transaction.hpp"

namespace strake::core {

// Keeps the clients' caches right: serves pages, chooses which copies are retained, and notes
// each commit's changes for the copies that it outdates.
class Caches {
 public:
  Caches(const Settings& settings, Store& store, Sessions& sessions, CopyTable& copies,
         const Callbacks& callbacks);

  using Preparation = Transaction::Preparation;

  // The newest state that clients may see (S1).
  [[nodiscard]] const Snapshot& visible() const { return visible_; }
  void set_visible(Snapshot state);

  // Replies with the pages as they are in `state`.
  void serve(Asker asker, const protocol::Fetch& fetch, const Snapshot& state, Time now);
  // Call for each page of a commit, once all of its callbacks are settled. If it would leave
  // publish() more than a turn's work, this tells the page's other holders now that their copies
  // are good only through the visible state. That is true whether or not the commit follows.
  void prepare(PageId page, SessionId writer, Preparation& preparation, Time now);
  // Takes in one page of a forced commit, and gives the standing of the writer's copy.
  Standing publish(const PageRedo& redo, CommitNumber commit, SessionId writer,
                   const Preparation& preparation, Time now);
  // One of the objects that a visible commit after `horizon` may have changed.
  [[nodiscard]] std::optional<ObjectId> overwritten(std::span<const protocol::PageObjects> reads,
                                                    CommitNumber horizon) const;

  [[nodiscard]] std::uint64_t pages_sent() const { return pages_sent_; }
  [[nodiscard]] const HotPages& hot_pages() const { return hot_pages_; }

 private:
  // Why a client is about to have a copy.
  enum class Use : std::uint8_t {
    first,
    repeated,   // An earlier transaction of its used the same version.
    piecemeal,  // An update transaction is locking the page one object at a time.
  };

  protocol::PageReply page_reply(SessionId session, const protocol::PageRequest& request, bool bulk,
                                 const Snapshot& state, Time now);
  [[nodiscard]] static Use use_of(const protocol::PageRequest& request, bool unchanged);
  Standing track(PageId page, SessionId session, Use use, Time now);
  // Tells others that their copies are not current in `commit`, and says how many there were.
  std::size_t outdate(PageId page, CommitNumber commit, SessionId writer, Time now);
  [[nodiscard]] bool worth_retaining(PageId page, SessionId session, Use use, Time now) const;

  const Settings& settings_;
  Store& store_;
  Sessions& sessions_;
  CopyTable& copies_;
  const Callbacks& callbacks_;
  Snapshot visible_;
  ChangeHistory history_;
  HotPages hot_pages_;
  std::uint64_t pages_sent_ = 0;
};

}  // namespace strake::core
