#pragma once
#include <memory>
#include <mutex>
#include <string>

#include <strake/counters.hpp>

#include "engine/claimed_objects.hpp"
#include "engine/failure_detector.hpp"
#include "engine/feeds.hpp"
#include "engine/fork_guard.hpp"
#include "engine/id_pool.hpp"
#include "engine/link.hpp"
#include "engine/open_uploads.hpp"
#include "engine/pace.hpp"
#include "engine/search.hpp"
#include "engine/session.hpp"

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
};

// One connection and one page cache, shared by threads. It reconnects by itself. Calls block for
// at most the timeout each time they wait, but for the link's LinkProgress, and throw the public
// errors.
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

  // Throws Misuse in a forked child.
  void check_process() const;
  // Valid while the present session lasts.
  [[nodiscard]] TransactionId new_transaction_id();
  [[nodiscard]] Verdict outcome(const TransactionId& id);
  [[nodiscard]] std::string status_json();
  [[nodiscard]] protocol::CheckOuts check_outs();
  [[nodiscard]] std::vector<RevisionInfo> revisions();
  // For an administrator. It waits out a restart of the server.
  void note_finished(protocol::BackupFinished backup);
  // For an administrator. Throws Denied or NotFound.
  void end(protocol::End what);

  [[nodiscard]] protocol::Key claim(std::span<const ObjectId> objects, const std::string& label);
  // Keeps commits from overwriting another's change to the objects once the claim has been lost, as
  // ClaimedObjects says. `read` gives their digests. False if it was lost too soon for that.
  [[nodiscard]] bool guard(protocol::Key claim, std::span<const ObjectId> objects,
                           const std::function<ClaimedObjects::Reading()>& read);
  // Whether the claim's session is the present one, for all that the client has heard.
  [[nodiscard]] bool was_granted(protocol::Key claim);
  // Whether the server honours the claim, which it asks if it is unsure. With no answer, or none
  // recent enough to prove anything, the claim is lost.
  [[nodiscard]] bool holds(protocol::Key claim);
  void release(protocol::Key claim,
               ClaimedObjects::Parting parting = ClaimedObjects::Parting::released) noexcept;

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
    const std::scoped_lock lock(mutex_);
    link_->wake();
  }
  [[nodiscard]] std::uint64_t random();
  // Waits a random time that grows with `retries`.
  void back_off(unsigned retries);
  // Whether a wait has been given up, and nothing has come from the server since.
  [[nodiscard]] bool timed_out();
  // Whether there is a session, and no wait has been given up since it last heard from the server.
  [[nodiscard]] bool in_touch();
  // Rises whenever a session begins with another member of a cluster than the last.
  [[nodiscard]] std::uint64_t failovers();

 private:
  friend class CommitStart;
  friend class Participant;
  friend class Reader;
  friend class Watcher;
  friend class SerialOrders;
  friend class Work;
  using Lock = std::unique_lock<std::mutex>;

  // What ends with the session.
  struct Current {
    Session session;
    IdPool ids;
    std::uint64_t next_sequence = 0;
    HashSet<std::uint64_t> unused;  // Sequences from new_transaction_id() that are free to commit.
    HashSet<protocol::Key> claims;
    Feeds feeds;
    FailureDetector suspicion{next_sequence};
  };

  void on_connected(Link::Attempt attempt) override;
  void on_frame(Link::Attempt attempt, Bytes frame) override;
  void on_closed(Link::Attempt attempt, const protocol::Failure& why) override;
  void on_heard(Link::Attempt attempt, Time when) override;
  void on_sending(Link::Attempt attempt, std::uint64_t message, Time when) override;
  void on_waiting(Link::Attempt attempt, std::uint64_t message, Time when) override;
  void on_receiving(Link::Attempt attempt, Time when) override;
  void on_tick() override;
  void take(Link::Attempt attempt, protocol::ServerFrame frame);
  void take(protocol::ServerMessage message);
  void welcome(Link::Attempt attempt, const protocol::Welcome& welcome);
  void mind_bells();
  void plan_ticks();
  [[nodiscard]] bool heeds(Link::Attempt attempt) const {
    return !closing_ && search_.under_way(attempt);
  }
  [[nodiscard]] bool is_session(Link::Attempt attempt) const {
    return current_ && attempt == search_.session();
  }
  void note_sign_of_life();
  // Looks for a server, if there is no session or its server may have been replaced.
  void search();
  void end_attempt(Link::Attempt attempt, const protocol::Failure& why);
  // Ends the session or, if there is none, every attempt.
  void drop(const protocol::Failure& why);

  void disown() noexcept;
  // Whether no session can ever be had. The second then throws.
  [[nodiscard]] bool barred() const;
  void raise_if_barred() const;
  // Ends the session if the connection is broken.
  void drop_if_broken() noexcept;
  // Runs `f`. If that throws, the connection is broken.
  template <class F>
  void contain(F f) noexcept {
    try {
      f();
    } catch (const std::exception&) {
      broken_ = true;
    }
  }

  [[nodiscard]] bool connected() const { return current_ && !broken_; }
  [[nodiscard]] Time deadline() { return later(now(), settings_.timeout); }
  // Unlocks for a while. It has the lock again, even if it throws.
  void wait(Lock& lock, Time deadline);
  void back_off(Lock& lock, unsigned retries);
  Current& await_session(Lock& lock, Time deadline);
  [[nodiscard]] TransactionId next_id();
  [[nodiscard]] bool issued_now(const TransactionId& id) const;
  // Throws unless the id is from new_transaction_id(), and free to commit.
  void require_unused(Lock& lock, const TransactionId& id);

  void send(const protocol::ClientMessage& message);
  void tell(protocol::Request request = {}) noexcept;
  void announce_end(protocol::Key key) noexcept;
  [[nodiscard]] std::shared_ptr<Call> ask(protocol::Request request, Footprint* asker = nullptr);
  // If it throws, the request may or may not arrive.
  void ask(protocol::Request request, const std::shared_ptr<Call>& call, Footprint* asker);
  // Every wait for a reply. Says whether it has come. It puts off `deadline` as LinkProgress says,
  // and ends at `latest` all the same.
  [[nodiscard]] bool await(Lock& lock, const Call& call, Time& deadline, Time latest = never);
  [[nodiscard]] bool await(Lock& lock, const Call& call, Patience& patience);
  [[nodiscard]] bool await(Lock& lock, const Call& call);
  // A stale answer took most of the session's lease, and so proves nothing.
  enum class Echo : std::uint8_t { recent, stale, missing };
  // Needs a session. Past `enough`, it does not wait for an answer that would be stale.
  [[nodiscard]] Echo ping(Lock& lock, Time enough = never) noexcept;
  // For requests that are safe to repeat in the next session. The reply is the present session's.
  [[nodiscard]] protocol::Reply insist(Lock& lock, const protocol::Request& request,
                                       Patience& patience);
  template <class Reply>
  [[nodiscard]] Reply insist(Lock& lock, const protocol::Request& request);

  void identify();
  [[nodiscard]] bool has_claim(protocol::Key claim) const;
  // Call as the program is about to get ClaimLost, or false from held().
  void tell_of_loss(protocol::Key claim);
  // Says whether the server had to be told.
  bool give_up(protocol::Key claim) noexcept;
  // Learns how the unanswered commits to claimed objects ended.
  void settle_claimed(Lock& lock);

  std::unique_ptr<Link> link_;
  const Settings settings_;
  bool disowned_ = false;  // Set only where there is one thread.
  std::mutex mutex_;       // Guards all that follows.
  OpenUploads uploads_{mutex_};
  PageCache cache_;
  Search search_{*link_, settings_.addresses, settings_.cluster};
  Pace pace_;
  std::optional<Current> current_;
  Counters counters_;  // `sessions` also tells one session from the next.
  protocol::Key last_key_ = 0;
  HashMap<ObjectId, std::size_t> sizes_for_adding_;  // Of small objects that it has added to.
  bool an_add_missed_ = false;  // From then on, it looks at each object before its first add.
  ClaimedObjects claimed_;
  std::vector<Watcher*> watchers_with_bells_;
  std::optional<std::uint64_t> identity_;  // From its first claim on.

  std::optional<protocol::Witness> witness_;
  HashSet<std::uint64_t> left_histories_;
  bool went_back_ = false;     // The server has, to one of those. There is no session ever again.
  protocol::Failure trouble_;  // Why there is no session.
  bool closing_ = false;
  bool broken_ = false;
  bool timed_out_ = false;
  Time next_tick_ = Time::min();
  ForkGuard fork_guard_{mutex_, [this] { disown(); }};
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
