#pragma once
#include <stdexcept>

#include "base/containers.hpp"
#include "coherence/change_queue.hpp"
#include "coherence/pending_reply_queue.hpp"
#include "coherence/round_trip.hpp"
#include "coherence/visible_state.hpp"

namespace strake::coherence {

using protocol::Key;
using protocol::MessageNumber;

// A message that no correct client sends. It ends the session.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline void require(bool holds, const char* otherwise) {
  if (!holds) throw Violation(otherwise);
}

struct MailboxLimits {
  Duration read_lease{};  // As the server honours it.
  std::size_t views = 0;
  std::size_t waiting_requests = 0;
  std::size_t unseen_changes = 0;  // Past this, each page that changes stops being tracked.
};

// One client's outgoing replies and cache notices, with its open views and its leases. Thread-safe.
// It only queues: whoever posts something urgent must also have the session respond.
//
// 1. Each message speaks of one state. It carries every change and acknowledgement up to that
//    state and none later, and all else that has been posted (N5).
// 2. Changes stay here until the client has seen them. So they tell whether a read that it
//    discloses was out of date (N13).
// 3. Once it is closed, posts are dropped and no more messages are composed.
class Mailbox {
 public:
  struct View {
    Snapshot snapshot;
    Time since;
    std::shared_ptr<const core::Rights> rights;  // As it began. Null unless it is limited.
    bool for_backup = false;
    bool of_revision = false;
    bool of_update = false;  // That was overruled. It goes on taking its session's rights.
    // Whether a comparison from it is known to have begun under the same rights.
    bool may_resume = false;
    std::size_t new_pages = 0;  // That it has asked for, and of which its client had nothing.

    [[nodiscard]] Gathering gathering_for(protocol::Fetch&& fetch) && {
      return {std::move(fetch), std::move(snapshot), std::move(rights)};
    }
  };
  struct Arrival {
    MessageNumber number = 0;
    bool for_core = false;     // The core must hear of it, whatever its request.
    std::optional<View> view;  // Whose fetch it is.
  };
  struct Recall {
    MessageNumber sent_in = 0;
    Time lease_end;
    bool was_due = false;  // A message that asks for an answer was waiting to go already.
  };
  struct Summary {
    Time heard;
    Time read_lease_end;
    std::size_t records = 0;  // Views and unanswered requests.
    std::size_t views = 0;
    MessageNumber sent = 0;
    Duration round_trip{};  // At most.
    Time answered;          // When the last ask_for_answer() that it has answered was called.
  };
  // The last that a closed session is sent, in this order.
  struct Parting {
    std::optional<protocol::ServerMessage> message;  // With the answers and losses that were ready.
    std::optional<protocol::Failure> farewell;
  };
  // A commit's change to a page, of which `holders` are told.
  struct Notice {
    const PageRedo* redo = nullptr;
    std::size_t holders = 0;
    RedoPlace logged;
  };
  struct Outlook {
    bool closed = false;
    bool urgent = false;  // Whether a message is due even without pages.
    std::optional<PendingReply> pending_reply;
  };

  Mailbox(const VisibleState& visible, MailboxLimits limits, Time now)
      : visible_(visible), limits_(limits), round_trip_(now), heard_(now), read_lease_end_(now) {}

  // Takes in a message's lease, anchors and ended views (N7), and leaves it the other ended keys.
  // Nothing if the mailbox is closed. Throws Violation.
  [[nodiscard]] std::optional<Arrival> arrive(protocol::ClientMessage& message, Time now);
  // P4: the client was alive, and heard from the server, at `heard`. From the first call on,
  // nothing else renews its session's lease: a message may have been on its way for any time.
  void note_heartbeat(Time heard);
  // Gives the next pending reply only if `take_pending_reply`. A view is *large* while it scans,
  // and once it has asked for more new pages than a reply holds. It has no locks, so its replies
  // can wait: if one is next, others pass it so long as `puts_off()`.
  [[nodiscard]] Outlook look(bool take_pending_reply, const std::function<bool()>& puts_off);
  // The next message, which must then be sent. It will also answer `pending_replies`.
  [[nodiscard]] std::optional<protocol::ServerMessage> compose(std::size_t pending_replies,
                                                               RedoWish& wish);

  void post(MessageNumber request, protocol::Reply reply);
  void post(PendingReply pending_reply);
  void post(protocol::Loss loss);
  void post_news(std::vector<protocol::Touch> touches, std::vector<Key> lapsed);
  // Has the next message that arrives go to the core.
  void summon();
  void post_contested(ObjectId object);
  void post_reshaping(PageId leaf);
  // Gives the number of the message that will carry it.
  MessageNumber post_adoption(protocol::PageObjects adopted);
  // A notice with up to this many ranges costs about as little as any.
  static constexpr std::size_t few_ranges = 64;
  // Posts `notices[i]` for each bit `i` of `chosen`. Gives those whose pages are still tracked.
  [[nodiscard]] std::uint64_t post_notices(std::span<const Notice> notices, std::uint64_t chosen,
                                           CommitNumber commit);
  // Each starts the memory misses of that. The second needs what the first brings.
  void warm() const { warm_to_write(hint_of(this), hint_of(&notices_) - hint_of(this)); }
  void warm_queue() const STRAKE_UNCHECKED { changes_.warm(); }
  // Page `first + i` has changed entirely, for each bit `i` of `pages`. None is tracked any more.
  void post_changes(PageId first, std::uint64_t pages, CommitNumber commit);
  // Has the client answer at once, which measures its round trip. Says whether that is news: it is
  // not while such an answer is awaited.
  bool ask_for_answer(Time now);
  // N4. `redo` may be null. Nothing if the read lease has ended, so that there is no answer to wait
  // for.
  [[nodiscard]] std::optional<Recall> post_recall(PageId page, const PageRedo* redo, Time now);
  // N14: turns an update into a view of the visible state.
  void overrule(Key key, protocol::Failure failure, std::shared_ptr<const core::Rights> rights,
                Time now);

  // One of the objects that a change which the client has not seen may have overwritten.
  [[nodiscard]] std::optional<ObjectId> overwritten(
      std::span<const protocol::PageObjects> reads) const;
  // Whether its copies are being dropped. Each page that it tracked anew could add to its changes.
  [[nodiscard]] bool is_behind() const;
  [[nodiscard]] bool has_unsent_recall() const;
  // The memory of the requests whose replies are yet to be begun.
  [[nodiscard]] std::size_t waiting_bytes() const;
  // The first of those, or zero.
  [[nodiscard]] MessageNumber first_waiting() const;

  // A limited account's present rights, for the views that are anchored from now on, and for
  // updates.
  void set_rights(std::shared_ptr<const core::Rights> rights);
  [[nodiscard]] std::shared_ptr<const core::Rights> rights() const;

  void open_view(Key key, View view);  // Throws Violation.
  void let_resume(Key view);
  // Says whether it was open.
  bool close_view(Key key);
  // Call before the session is ended on purpose. They would otherwise read on in the next.
  void end_views_of_revisions(const protocol::Failure& why);
  // Makes the view a backup's: see Snapshot::for_backup(). Nothing if it is not open.
  [[nodiscard]] std::optional<Snapshot> hold_for_backup(Key key);
  [[nodiscard]] std::optional<View> find_view(Key key) const;
  [[nodiscard]] std::optional<Snapshot> view(Key key) const;
  [[nodiscard]] std::vector<std::pair<Key, View>> views() const;

  [[nodiscard]] Summary summary() const;
  // The client has stopped trusting its cache.
  void end_read_lease(Time now);
  // Drops all, and takes and says no more, but leaves the connection open until close().
  void silence();
  void close(std::optional<protocol::Failure> farewell);
  [[nodiscard]] Parting take_parting();

 private:
  void add_view(Key key, View view) STRAKE_REQUIRES(latch_);
  [[nodiscard]] protocol::ServerMessage next_message(std::size_t pending_replies, RedoWish& wish)
      STRAKE_REQUIRES(latch_);
  void drop_all() STRAKE_REQUIRES(latch_);
  // Leaves the keys that are not of views.
  void end_views(std::vector<Key>& ended) STRAKE_REQUIRES(latch_);
  void note_arrival(const protocol::ClientMessage& message, Time now) STRAKE_REQUIRES(latch_);
  [[nodiscard]] bool is_urgent() const STRAKE_REQUIRES(latch_);

  const VisibleState& visible_;
  const MailboxLimits limits_;

  mutable Latch latch_;
  bool open_ STRAKE_GUARDED_BY(latch_) = true;
  bool closed_ STRAKE_GUARDED_BY(latch_) = false;  // If neither, it is silenced.
  ChangeQueue changes_ STRAKE_GUARDED_BY(latch_);
  // The client cannot see a commit's notices until all are posted. So the widest commit's count as
  // one towards its being behind, and the rest of them are its allowance.
  struct {
    CommitNumber commit = 0;
    std::size_t notices = 0;  // Past the first.
  } posting_ STRAKE_GUARDED_BY(latch_);
  std::size_t allowance_ STRAKE_GUARDED_BY(latch_) = 0;
  protocol::Notices notices_ STRAKE_GUARDED_BY(latch_);  // But for changes.
  std::vector<protocol::Answer> answers_ STRAKE_GUARDED_BY(latch_);
  PendingReplyQueue pending_replies_ STRAKE_GUARDED_BY(latch_);
  SmallMap<Key, View, 2> views_ STRAKE_GUARDED_BY(latch_);
  std::shared_ptr<const core::Rights> rights_ STRAKE_GUARDED_BY(latch_);

  MessageNumber received_ STRAKE_GUARDED_BY(latch_) = 0;
  MessageNumber sent_ STRAKE_GUARDED_BY(latch_) = 0;
  MessageNumber seen_ STRAKE_GUARDED_BY(latch_) = 0;
  MessageNumber awaited_ STRAKE_GUARDED_BY(latch_) = 0;  // The core waits for it to be seen.
  CommitNumber horizon_ STRAKE_GUARDED_BY(latch_) = 0;   // Of the last message sent.
  std::size_t unanswered_ STRAKE_GUARDED_BY(latch_) = 0;
  bool summoned_ STRAKE_GUARDED_BY(latch_) = false;

  RoundTrip round_trip_ STRAKE_GUARDED_BY(latch_);
  Time heard_ STRAKE_GUARDED_BY(latch_);
  bool beating_ STRAKE_GUARDED_BY(latch_) = false;
  Time read_lease_end_ STRAKE_GUARDED_BY(latch_);
  std::optional<Time> renewed_ STRAKE_GUARDED_BY(latch_);  // On the client's clock.
  Parting parting_ STRAKE_GUARDED_BY(latch_);
};

}  // namespace strake::coherence
