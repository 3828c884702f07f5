#pragma once
#include <memory>

#include "engine/cache/cache_policy.hpp"
#include "engine/cache/footprint.hpp"
#include "engine/connection/link_progress.hpp"
#include "engine/prefetch/habits.hpp"
#include "engine/session/contested.hpp"
#include "engine/session/known_trees.hpp"
#include "model/limits.hpp"

namespace strake::client {

// A request and, once it has come, its reply.
struct Call {
  Time sent;
  Time still_here;  // When it was last seen waiting for the link, so the answer is no older.
  LinkProgress link_progress;
  Time answered;
  std::uint64_t round = 0;   // One more than the round trips that had ended when it was sent.
  std::size_t expected = 0;  // The kind of Reply, unless that is a Failure.
  // In a Pages reply, each page's `content` and `covers` have been completed from its base.
  std::optional<protocol::Reply> reply;
  bool lost = false;  // The session ended first.

  // What the cache had of a Fetch's pages, and then of its upkeep (N10).
  std::vector<std::pair<PageId, Part>> bases;
  // Its pages as they were asked for. The reply leaves only those that it withheld.
  std::vector<protocol::PageRequest> owed;
  Miss miss = Miss::first;  // That its references are followed from.
  std::size_t gaps = 0;  // This many of its upkeep, from the first, are its transaction's guesses.
  protocol::Key update = 0;                 // Whose fetch it is, unless it is a view's.
  std::optional<CommitNumber> confirms_at;  // The snapshot, if its upkeep is all stored copies.
  bool bulk = false;
  bool ping = false;
  bool aimed = false;  // The server chooses its pages.

  std::vector<Redo> parts;  // A Commit's.
  // Cached pages before and after those, if they were built while the commit was on its way.
  HashMap<PageId, std::pair<Page, Page>> foreseen;

  [[nodiscard]] bool done() const { return reply || lost; }
};
using Calls = std::vector<std::shared_ptr<Call>>;

// The client's protocol logic, for one session. It has no I/O, clock or thread of its own.
//
// 1. Each message to the server discloses all that every open transaction has read since the last.
//    So an answer to a callback, an eviction or a commit never hides a read (C6).
// 2. Each message from the server takes effect whole, whether or not anyone awaits it (C10).
// 3. All that an open transaction has read is current at the horizon or at its snapshot, or else
//    it has failed (P3).
class Session {
 public:
  // The Hello was sent at `greeted`.
  Session(PageCache& cache, const protocol::Welcome& welcome, Time greeted);

  [[nodiscard]] std::optional<std::uint64_t> limited_tag() const { return limited_tag_; }
  // Fails every open transaction and call (C12).
  void end(const protocol::Failure& why);
  // The same, leaving the cache as it is.
  void fail_all(const protocol::Failure& why);

  // Room for as many as the last transactions used saves a new one's rehashing.
  [[nodiscard]] std::size_t usual_pages() const;
  void attach(Footprint& footprint);
  // `ended` is false if the server has forgotten it already.
  void detach(Footprint& footprint, bool ended);
  void announce_end(protocol::Key key) { ended_.push_back(key); }
  [[nodiscard]] std::size_t open_transactions() const { return open_.size(); }
  [[nodiscard]] std::size_t open_updates() const {
    return std::ranges::count_if(open_,
                                 [](auto* open) { return open->locking || open->overruled; });
  }

  // The updates whose functions `thread` is running, innermost first.
  [[nodiscard]] std::vector<Footprint*> updates_run_by(const void* thread) const;
  [[nodiscard]] Calls commits_under_way() const;

  // Says whether the read lease is running, and has it renewed.
  [[nodiscard]] bool use_lease(Time now) {
    used_lease_ = true;
    return now < retained_until_;
  }
  // The copy, if it is retained under a lease that is running.
  [[nodiscard]] PageCache::Copy* retained(PageId page, Time now);
  // The copy, if the transaction may read what it knows (C4, N11).
  [[nodiscard]] PageCache::Copy* for_view(const Footprint& view, PageId page, Time now);
  struct Readable {
    PageCache::Copy* copy = nullptr;
    Unlocked what = Unlocked::anything;
  };
  // The update must have a hold for the page.
  [[nodiscard]] Readable for_update(const Footprint& update, PageId page, Time now);
  // The copy, if it is current at the horizon, and no commit of this session may be changing it.
  [[nodiscard]] PageCache::Copy* tracked(PageId page);
  // Whether any exchange at all is very likely to let the transaction read these from the cache.
  [[nodiscard]] bool needs_only_an_exchange(const Footprint& reader,
                                            const protocol::PageObjects& wanted, Time now);
  [[nodiscard]] CachePolicy& upkeep() { return cache_policy_; }
  [[nodiscard]] KnownTrees& known_trees() { return known_trees_; }

  // Whether a request that nobody needs yet may be sent. It leaves room for those that are needed.
  [[nodiscard]] bool may_ask_ahead() const { return calls_.size() < limits::waiting_requests / 4; }
  // Why the server would not take the request, whose encoding has `size` bytes.
  [[nodiscard]] std::optional<protocol::Failure> refusal(const protocol::Request& request,
                                                         std::size_t size) const;
  // A request that is larger than this needs a message with no other news.
  static constexpr std::size_t large_request = limits::client_frame / 2;

  // Each gives the next message to send. `call` gets its reply, and `asker` is made known.
  [[nodiscard]] protocol::ClientMessage ask(protocol::Request request, std::shared_ptr<Call> call,
                                            Footprint* asker, Time now);
  [[nodiscard]] protocol::ClientMessage tell(protocol::Request request, Time now);
  // What time alone has made due: a renewal, a heartbeat or the news of a long transaction.
  [[nodiscard]] std::optional<protocol::ClientMessage> tick(Time now);
  // Before this, tick() gives nothing and silent() is false, unless a transaction begins.
  [[nodiscard]] Time next_tick() const;
  // Counts one more read or write to disclose, and says whether there are enough for a message.
  [[nodiscard]] bool note_news() { return ++news_ >= most_news; }
  [[nodiscard]] std::uint32_t server_minor_version() const { return server_.minor; }
  // Puts a Failure in place of each reply that only a later release can read. Throws Malformed.
  void refuse_unknown(std::span<protocol::Answer> answers) const;
  // Says whether a callback needs an answer. Throws Malformed.
  [[nodiscard]] bool receive(protocol::ServerMessage message, Time now);

  // An answer may be slow to come, or wait for the server's disk, so any byte counts.
  void hear(Time when) { heard_ = std::max(heard_, when); }
  // The link has carried more of this message, behind which the later ones wait.
  void note_sending(protocol::MessageNumber message, Time when);
  // This message and the later ones had yet to leave.
  void note_waiting(protocol::MessageNumber message, Time when);
  // The link has carried more of a message from the server, which may be any call's reply.
  void note_receiving(Time when);
  // When the request was sent. Throws Malformed.
  [[nodiscard]] Time asked_at(const protocol::Answer& answer) const {
    return call_for(answer).sent;
  }
  [[nodiscard]] bool awaits_answers() const { return !calls_.empty(); }
  [[nodiscard]] bool silent(Time now) const { return now - heard_ >= session_lease_; }
  [[nodiscard]] const protocol::Witness& witness() const { return witness_; }
  [[nodiscard]] CommitNumber horizon() const { return horizon_; }
  [[nodiscard]] std::uint64_t id() const { return id_; }
  [[nodiscard]] sequences::Key id_key() const { return id_key_; }
  [[nodiscard]] Duration lease() const { return session_lease_; }
  [[nodiscard]] const Contested& contested() const { return contested_; }
  [[nodiscard]] Habits& habits() { return habits_; }
  // As of the last pages that came, so nothing in the cache refers to a page from here on.
  [[nodiscard]] PageId page_limit() const { return page_limit_; }

 private:
  // Each takes at most 16 bytes, so a disclosure fills at most a quarter of a frame.
  static constexpr std::size_t most_news = limits::client_frame / 4 / 16;

  [[nodiscard]] Time next_ping() const;
  [[nodiscard]] protocol::ClientMessage compose(protocol::Request request, Footprint* asker,
                                                Time now);
  [[nodiscard]] bool is_fresh_for(const Footprint& update, Time now) const;
  // The copy, if the update may read it while the cache is fresh.
  [[nodiscard]] PageCache::Copy* tracked_for(const Footprint& update, PageId page);
  void disclose(Footprint& footprint, protocol::Disclosure& disclosure, Time now) const;
  void prepare(protocol::Fetch& fetch, Footprint& reader, Call& call, Time now);
  void add_stored(protocol::Fetch& fetch);
  void add_bases(protocol::Fetch& fetch, const Footprint& reader, Call& call);
  // Throws Malformed unless the answer is of a kind that an unanswered request may get.
  [[nodiscard]] Call& call_for(const protocol::Answer& answer) const;
  void note_held_back(protocol::MessageNumber first);
  void note_reply(const Call& answered, protocol::MessageNumber seen);
  void take_commit(CommitNumber commit, const Call& call);
  void take_recalls(const protocol::Notices& notices, Time now);
  void take_changes(const protocol::Notices& notices, protocol::MessageNumber seen, Time now);
  void take_snapshots(const protocol::Notices& notices);
  // K1: has each update that can give up its lock on these leaves' headers do so.
  void take_adoptions(std::span<const protocol::PageObjects> adopted);
  void trade_headers(std::span<const PageId> leaves, protocol::MessageNumber seen);
  void take_pages(protocol::Pages& reply, Call& call, Time now);
  void note_busy_nodes(const protocol::Pages& reply, Time now);
  void take_extras(const protocol::Pages& reply, const Call& call, Time now);
  // Gives the copy that the reply went into, if any. Otherwise it leaves the reply in `base`.
  // `update` is as for CachePolicy::on_newcomer().
  PageCache::Copy* take_page(const protocol::PageReply& reply, Part& base, protocol::Key update,
                             Time now);
  void finish(protocol::Answer answer, protocol::MessageNumber seen, Time now);
  [[nodiscard]] Footprint* find(protocol::Key key) const;

  PageCache& cache_;
  CachePolicy cache_policy_{cache_};
  Contested contested_;
  Habits habits_;
  KnownTrees known_trees_;
  PageId page_limit_ = std::numeric_limits<PageId>::max();
  std::uint64_t id_;
  sequences::Key id_key_;
  protocol::Release server_;
  std::optional<std::uint64_t> limited_tag_;
  Duration read_lease_;
  Duration session_lease_;
  protocol::Witness witness_;
  CommitNumber horizon_;

  Time heard_;
  Time asked_;  // When the newest request was sent.
  Time renewal_asked_;
  Time retained_until_;
  Duration ping_trip_ = read_lease_;  // What the last answer to a Ping took.
  bool used_lease_ = false;           // Since it was last renewed.

  protocol::MessageNumber sent_ = 0;
  protocol::MessageNumber received_ = 0;
  protocol::MessageNumber answered_ = 0;  // The newest request that has been.
  protocol::MessageNumber seen_ = 0;      // By the server, as of its last message.
  Time fresh_until_;                      // After which that answer is too old to read by.
  HashMap<protocol::MessageNumber, std::shared_ptr<Call>> calls_;
  std::size_t commits_ = 0;  // Among those.
  std::vector<Footprint*> open_;
  std::size_t usual_pages_ = 0;
  std::size_t news_ = 0;  // Since the last message.
  std::vector<protocol::Key> ended_;
  HashMap<PageId, std::uint32_t> committing_;  // C9: not trusted until the outcome is known.
};

}  // namespace strake::client
