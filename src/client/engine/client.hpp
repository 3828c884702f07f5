#pragma once
#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include <strake/counters.hpp>

#include "engine/claims/claimed_objects.hpp"
#include "engine/claims/taken_check_outs.hpp"
#include "engine/client_lock.hpp"
#include "engine/connection/failure_detector.hpp"
#include "engine/connection/link.hpp"
#include "engine/connection/link_speed.hpp"
#include "engine/connection/pace.hpp"
#include "engine/connection/search.hpp"
#include "engine/connection/waiters.hpp"
#include "engine/feeds.hpp"
#include "engine/fork_guard.hpp"
#include "engine/id_pool.hpp"
#include "engine/open_uploads.hpp"
#include "engine/session/session.hpp"

namespace strake::client {

class Watcher;

struct Settings {
  std::string account;
  std::string secret;
  std::string label;
  std::size_t cache_bytes = 0;
  Duration timeout{};  // For each wait.
  std::vector<std::string> addresses = {""};
  std::optional<std::uint64_t> cluster;  // As the URL has it.
  bool prefers_standby = false;
  std::shared_ptr<CacheKeeper> keeper{};  // May be null.
};

// One connection and one page cache, shared by threads. It reconnects by itself. Each wait in a
// call lasts at most the timeout, unless the link is making progress (see LinkProgress). Calls
// throw the public errors.
//
// Both ends number messages by counting them. So if one cannot be sent or taken in whole, as when
// memory runs out, the connection is broken: nothing more passes over it, and the session ends.
//
// In a forked child it has no session and never uses its link, which is the parent's.
class Client final : private Link::Listener {
 public:
  // Waits for the first session. Throws Denied or Unavailable.
  Client(std::unique_ptr<Link> link, Settings settings);
  ~Client() override;

  // Throws Misuse in a forked child. There `trouble_` never changes, so it takes no lock.
  void check_process() const STRAKE_UNCHECKED;
  // Valid while the present session lasts.
  [[nodiscard]] TransactionId new_transaction_id();
  [[nodiscard]] Verdict outcome(const TransactionId& id);
  [[nodiscard]] std::string status_json();
  [[nodiscard]] protocol::CheckOuts check_outs(protocol::ListCheckOuts wanted = {});
  [[nodiscard]] protocol::Revisions revisions();
  [[nodiscard]] protocol::Sizes sizes(ExtentIndex first);
  // Each makes one request, and waits out a restart of the server.
  [[nodiscard]] trail::Listing list(protocol::ListCommits request);
  [[nodiscard]] trail::Listing list(protocol::ListChanges request);
  // For an administrator. It waits out a restart of the server.
  void note_finished(protocol::BackupFinished backup);
  // An administrator's. See protocol/rights.hpp.
  [[nodiscard]] protocol::GrantsChanged change_grants(GrantChange change);
  [[nodiscard]] Grants grants();
  // Asks for a range of extents at a time, and gives `each` every answer.
  void list_owners(protocol::AskOwners wanted, const std::function<void(protocol::Owners)>& each);
  // For an administrator. Throws Denied or NotFound.
  void end(protocol::End what);

  [[nodiscard]] protocol::Key claim(std::span<const ObjectId> objects, const std::string& label);
  // Keeps commits from overwriting another's change to the objects once the claim has been lost, as
  // ClaimedObjects says. `read` gives a state of them. False if it was lost too soon for that.
  [[nodiscard]] bool guard(protocol::Key claim, std::span<const ObjectId> objects,
                           const std::function<ClaimedObjects::State()>& read);
  // Whether the claim's session is the present one, for all that the client has heard.
  [[nodiscard]] bool was_granted(protocol::Key claim);
  // Whether the server honours the claim, which it asks if it is unsure. With no answer, or none
  // recent enough to prove anything, the claim is lost.
  [[nodiscard]] bool holds(protocol::Key claim);
  // Gives what the program has thereby left of lost claims, for Work::date_left_claims().
  std::vector<ClaimedObjects::Entry> release(
      protocol::Key claim,
      ClaimedObjects::Parting parting = ClaimedObjects::Parting::released) noexcept;

  // Calls `commit`, which takes the check-out and sets its number. Later commits rely on it.
  void take_check_out(const protocol::TakeCheckOut& take, const std::function<void()>& commit);
  // `doubt` is its commit, if that was not answered.
  void note_check_in(CheckOutNumber number, std::optional<TransactionId> doubt = {}) noexcept;

  [[nodiscard]] OpenUploads& uploads() { return uploads_; }
  [[nodiscard]] Counters counters();
  // The newest commit that the present session has heard of.
  [[nodiscard]] CommitNumber newest_commit();
  [[nodiscard]] Duration timeout() const { return settings_.timeout; }
  [[nodiscard]] Time now() { return link_->now(); }
  // Whether it is time to stop waiting or rerunning.
  [[nodiscard]] bool over(Time deadline) { return now() >= deadline || link_->interrupted(); }
  // Has each thread that waits look whether it is to give up.
  void wake_waiters() {
    const Lock lock(mutex_);
    waiters_->wake_all(*link_);
  }
  [[nodiscard]] std::uint64_t random();
  // Waits a random time that grows with `retries`.
  void back_off(unsigned retries);
  // Whether a wait has run out of time, and nothing has come from the server since.
  [[nodiscard]] bool timed_out();
  // Whether there is a session, and no wait has been given up since it last heard from the server.
  [[nodiscard]] bool in_touch();
  // Rises whenever a session begins with another member of a cluster than the last.
  [[nodiscard]] std::uint64_t failovers();
  // Whether a primary or a single server has given any of its sessions.
  [[nodiscard]] bool has_used_primary();
  // Throws Misuse if it prefers a standby.
  void require_more_than_views() const;

 private:
  friend class CommitStart;
  friend class Participant;
  friend class Reader;
  friend class Watcher;
  friend class SerialOrders;
  friend class Work;
  using Lock = ClientLock;

  // What ends with the session.
  struct Current {
    Session session;
    IdPool ids;
    sequences::Issuer issuer{session.id_key()};
    HashSet<std::uint64_t> unused;  // Sequences from new_transaction_id() that are free to commit.
    HashSet<protocol::Key> claims;
    Feeds feeds;
    FailureDetector failure_detector;
    LinkSpeed speed{};
  };

  void on_connected(Link::Attempt attempt) override;
  void on_frame(Link::Attempt attempt, Bytes frame) override;
  void on_closed(Link::Attempt attempt, const protocol::Failure& why) override;
  void on_heard(Link::Attempt attempt, Time when) override;
  void on_sending(Link::Attempt attempt, std::uint64_t message, Time when) override;
  void on_waiting(Link::Attempt attempt, std::uint64_t message, Time when) override;
  void on_receiving(Link::Attempt attempt, Time when) override;
  void on_tick() override;
  void take(Link::Attempt attempt, protocol::ServerFrame frame) STRAKE_REQUIRES(client_mutex);
  void take(protocol::ServerMessage message) STRAKE_REQUIRES(client_mutex);
  void welcome(Link::Attempt attempt, const protocol::Welcome& welcome)
      STRAKE_REQUIRES(client_mutex);
  void note_speed(const protocol::ServerFrame& frame, std::size_t bytes, Time arrived)
      STRAKE_REQUIRES(client_mutex);
  void mind_bells() STRAKE_REQUIRES(client_mutex);
  void plan_ticks() STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] bool heeds(Link::Attempt attempt) const STRAKE_REQUIRES(client_mutex) {
    return !closing_ && search_.under_way(attempt);
  }
  [[nodiscard]] bool is_session(Link::Attempt attempt) const STRAKE_REQUIRES(client_mutex) {
    return current_ && attempt == search_.session();
  }
  void note_sign_of_life() STRAKE_REQUIRES(client_mutex);
  // Looks for a server, if there is no session or its server may have been replaced.
  void search() STRAKE_REQUIRES(client_mutex);
  void end_attempt(Link::Attempt attempt, const protocol::Failure& why)
      STRAKE_REQUIRES(client_mutex);
  // Ends the session or, if there is none, every attempt.
  void drop(const protocol::Failure& why) STRAKE_REQUIRES(client_mutex);

  void disown() noexcept STRAKE_REQUIRES(client_mutex);
  // Whether no session can ever be had. The second then throws.
  [[nodiscard]] bool barred() const STRAKE_REQUIRES(client_mutex);
  void raise_if_barred() const STRAKE_REQUIRES(client_mutex);
  // Ends the session if the connection is broken.
  void drop_if_broken() noexcept STRAKE_REQUIRES(client_mutex);
  // Runs `f`. If that throws, the connection is broken.
  template <class F>
  void contain(F f) noexcept STRAKE_REQUIRES(client_mutex) {
    try {
      f();
    } catch (const std::exception&) {
      broken_ = true;
    }
  }

  [[nodiscard]] bool connected() const STRAKE_REQUIRES(client_mutex) {
    return current_ && !broken_;
  }
  [[nodiscard]] Time deadline() { return later(now(), settings_.timeout); }
  // As in Waiters. The end of a session, or of the search for one, ends every wait.
  void wait(Lock& lock, Time deadline, const Waiters::Condition& condition)
      STRAKE_REQUIRES(client_mutex);
  void note_giving_up(Time deadline) STRAKE_REQUIRES(client_mutex) {
    gave_up_ = true;
    timed_out_ |= now() >= deadline;
  }
  void back_off(Lock& lock, unsigned retries) STRAKE_REQUIRES(client_mutex);
  Current& await_session(Lock& lock, Time deadline) STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] TransactionId next_id() STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] bool issued_now(const TransactionId& id) const STRAKE_REQUIRES(client_mutex);
  // Throws unless the id is from new_transaction_id(), and free to commit.
  void require_unused(Lock& lock, const TransactionId& id) STRAKE_REQUIRES(client_mutex);

  void send(const protocol::ClientMessage& message) STRAKE_REQUIRES(client_mutex);
  void tell(protocol::Request request = {}) noexcept STRAKE_REQUIRES(client_mutex);
  void announce_end(protocol::Key key) noexcept STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] std::shared_ptr<Call> ask(protocol::Request request, Footprint* asker = nullptr)
      STRAKE_REQUIRES(client_mutex);
  // If it throws, the request may or may not arrive.
  void ask(protocol::Request request, const std::shared_ptr<Call>& call, Footprint* asker)
      STRAKE_REQUIRES(client_mutex);
  // Every wait for a reply. Says whether it has come. It puts off `deadline` as LinkProgress says,
  // and ends at `latest` all the same.
  [[nodiscard]] bool await(Lock& lock, const Call& call, Time& deadline, Time latest = never)
      STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] bool await(Lock& lock, const Call& call, Patience& patience)
      STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] bool await(Lock& lock, const Call& call) STRAKE_REQUIRES(client_mutex);
  // A stale answer took most of the session's lease, and so proves nothing.
  enum class Echo : std::uint8_t { recent, stale, missing };
  // Needs a session. Past `enough`, it does not wait for an answer that would be stale.
  [[nodiscard]] Echo ping(Lock& lock, Time enough = never, std::shared_ptr<Call> call = {}) noexcept
      STRAKE_REQUIRES(client_mutex);
  // For requests that are safe to repeat in the next session. The reply is the present session's.
  [[nodiscard]] protocol::Reply insist(Lock& lock, const protocol::Request& request,
                                       Patience& patience) STRAKE_REQUIRES(client_mutex);
  template <class Reply>
  [[nodiscard]] Reply insist(Lock& lock, const protocol::Request& request)
      STRAKE_REQUIRES(client_mutex);

  // Call once the link has stopped.
  void store_cache() noexcept;
  void identify() STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] bool has_claim(protocol::Key claim) const STRAKE_REQUIRES(client_mutex);
  // Call as the program is about to get ClaimLost, or false from held().
  void tell_of_loss(protocol::Key claim) STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] bool may_have_claimed(ObjectId id) const STRAKE_UNCHECKED {
    return claimed_.may_know(id);  // That call needs no mutex.
  }
  void look_for_lost_claims() STRAKE_REQUIRES(client_mutex);
  // Says whether the server had to be told.
  bool give_up(protocol::Key claim) noexcept STRAKE_REQUIRES(client_mutex);
  // Learns how the unanswered commits to claimed objects ended.
  void settle_claimed(Lock& lock) STRAKE_REQUIRES(client_mutex);
  // Nothing if the id's history has been discarded.
  [[nodiscard]] std::optional<Verdict> verdict_if_any(Lock& lock, const TransactionId& id)
      STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] FileId file_of(Lock& lock, PageId page) STRAKE_REQUIRES(client_mutex);
  // As in TakenCheckOuts. It may unlock to ask for files, so `taken` must be a copy.
  [[nodiscard]] std::optional<ObjectId> covered(Lock& lock, const TakenCheckOuts::Taken& taken,
                                                const TakenCheckOuts::Objects& written)
      STRAKE_REQUIRES(client_mutex);
  // Those of its check-outs that have ended, and that a new one of `cover` would renew.
  [[nodiscard]] std::vector<CheckOutNumber> ended_before(Lock& lock,
                                                         const TakenCheckOuts::Cover& cover)
      STRAKE_REQUIRES(client_mutex);

  std::unique_ptr<Link> link_;
  const Settings settings_;
  bool disowned_ = false;  // Set only where there is one thread.
  std::mutex mutex_;       // Known to annotations as `client_mutex`.
  OpenUploads uploads_{mutex_};
  std::unique_ptr<Waiters> waiters_ STRAKE_GUARDED_BY(client_mutex) = std::make_unique<Waiters>();
  PageCache cache_ STRAKE_GUARDED_BY(client_mutex);
  std::optional<StoredCache> stored_ STRAKE_GUARDED_BY(client_mutex);  // Until the first session.
  std::size_t stored_bytes_ STRAKE_GUARDED_BY(client_mutex) = 0;  // What the cache took from that.
  Search search_ STRAKE_GUARDED_BY(client_mutex){*link_, settings_.addresses, settings_.cluster};
  Pace pace_ STRAKE_GUARDED_BY(client_mutex);
  std::optional<Current> current_ STRAKE_GUARDED_BY(client_mutex);
  // `sessions` also tells one session from the next.
  Counters counters_ STRAKE_GUARDED_BY(client_mutex);
  // The emptied tables of the last view and update, which are too large to allocate cheaply.
  decltype(Footprint::seen) spare_seen_ STRAKE_GUARDED_BY(client_mutex);
  decltype(Footprint::holds) spare_holds_ STRAKE_GUARDED_BY(client_mutex);
  protocol::Key last_key_ STRAKE_GUARDED_BY(client_mutex) = 0;
  // Of small objects that it has added to.
  HashMap<ObjectId, std::size_t> sizes_for_adding_ STRAKE_GUARDED_BY(client_mutex);
  ClaimedObjects claimed_ STRAKE_GUARDED_BY(client_mutex);
  // Only then are the program's reads noted, which takes the mutex.
  std::atomic<bool> has_lost_claims_ = false;
  TakenCheckOuts check_outs_ STRAKE_GUARDED_BY(client_mutex);
  std::vector<Watcher*> watchers_with_bells_ STRAKE_GUARDED_BY(client_mutex);
  // From its first claim on.
  std::optional<std::uint64_t> identity_ STRAKE_GUARDED_BY(client_mutex);

  std::optional<protocol::Witness> witness_ STRAKE_GUARDED_BY(client_mutex);
  HashSet<std::uint64_t> left_histories_ STRAKE_GUARDED_BY(client_mutex);
  // The server has, to one of those. There is no session ever again.
  bool went_back_ STRAKE_GUARDED_BY(client_mutex) = false;
  protocol::Failure trouble_ STRAKE_GUARDED_BY(client_mutex);  // Why there is no session.
  bool has_used_primary_ STRAKE_GUARDED_BY(client_mutex) = false;
  bool closing_ STRAKE_GUARDED_BY(client_mutex) = false;
  bool broken_ STRAKE_GUARDED_BY(client_mutex) = false;
  bool gave_up_ STRAKE_GUARDED_BY(client_mutex) = false;  // Also at an interruption.
  bool timed_out_ STRAKE_GUARDED_BY(client_mutex) = false;
  Time next_tick_ STRAKE_GUARDED_BY(client_mutex) = Time::min();
  ForkGuard fork_guard_{mutex_, [this]() STRAKE_REQUIRES(client_mutex) { disown(); }};
};

// The reply, if it is a `Wanted`. Otherwise throws the failure that it is.
template <class Wanted>
[[nodiscard]] Wanted& expect(protocol::Reply& reply) {
  if (auto* wanted = std::get_if<Wanted>(&reply)) return *wanted;
  std::get<protocol::Failure>(reply).raise();  // The session lets no other kind through.
}

template <class Reply>
Reply Client::insist(Lock& lock, const protocol::Request& request) {
  Patience patience(deadline());
  protocol::Reply reply = insist(lock, request, patience);
  return std::move(expect<Reply>(reply));
}

// Throws LimitExceeded for a label that the server would not take.
void check_label(const std::string& label);

}  // namespace strake::client
