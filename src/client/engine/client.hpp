#pragma once
#include <memory>
#include <mutex>
#include <string>

#include <strake/counters.hpp>

#include "engine/claims.hpp"
#include "engine/disk_cache.hpp"
#include "engine/feeds.hpp"
#include "engine/id_pool.hpp"
#include "engine/link.hpp"
#include "engine/link_speed.hpp"
#include "engine/pace.hpp"
#include "engine/search.hpp"
#include "engine/session.hpp"
#include "engine/suspicion.hpp"

namespace strake::client {

class Watcher;

struct Settings {
  std::string account;
  std::string secret;
  std::string label;
  std::size_t cache_bytes = 0;
  Duration timeout{};                   // For each wait.
  std::shared_ptr<CacheStore> store{};  // For a cache on disk.
  std::string database{};               // Tells it from others in that store.
  bool compression = true;
};

// One connection and one page cache, shared by threads. It reconnects by itself, to whichever
// server leads. Calls block for at most the timeout each time they wait, and throw the public
// errors.
class Client final : private Link::Listener {
 public:
  // Waits for the first session. Throws Denied or Unavailable.
  Client(std::unique_ptr<Link> link, Settings settings);
  ~Client() override;

  // Valid while the present session lasts.
  [[nodiscard]] TransactionId new_transaction_id();
  [[nodiscard]] Verdict outcome(const TransactionId& id);
  [[nodiscard]] std::string status_json();
  // For an administrator. Throws Denied or NotFound.
  void end(protocol::End what);
  // Likewise. Throws Unavailable.
  void report_backup(protocol::BackedUp backup);

  [[nodiscard]] protocol::Revisions revisions();
  [[nodiscard]] protocol::Differences differences(const protocol::ListDifferences& request);
  [[nodiscard]] std::vector<PageRun> changed_pages(protocol::ListChangedPages request);

  // Release it in the end, even if it is lost.
  [[nodiscard]] protocol::Key claim(std::span<const ObjectId> objects, const std::string& label,
                                    Claims::Term term = Claims::Term::lasting);
  // Trusts itself within the read lease, and otherwise asks.
  [[nodiscard]] bool holds(protocol::Key claim);
  void release(protocol::Key claim);

  void change_check_outs(const protocol::ChangeCheckOuts::Change& change);
  [[nodiscard]] protocol::CheckOuts check_outs();

  [[nodiscard]] Counters counters();
  // The newest commit that the present session has heard of.
  [[nodiscard]] CommitNumber newest_commit();
  [[nodiscard]] Duration timeout() const { return settings_.timeout; }
  [[nodiscard]] Time now() { return link_->now(); }
  // Whether it is time to stop waiting or rerunning.
  [[nodiscard]] bool over(Time deadline) { return now() >= deadline || link_->interrupted(); }
  // Waits a random time that grows with `retries`.
  void back_off(unsigned retries);

  // Around a fork. In between, a child calls disown(): every use then throws Misuse, and nothing
  // reaches the server.
  void freeze() { mutex_.lock(); }
  void thaw() { mutex_.unlock(); }
  void disown();

 private:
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
    HashSet<std::uint64_t> settled;            // Sequences that can never commit.
    HashMap<ObjectId, CommitNumber> plain_at;  // Of objects that it adds to: when they were plain.
    Feeds feeds;
    Suspicion suspicion;
    LinkSpeed speed;
  };

  void on_connected(Link::Attempt attempt) override;
  void on_frame(Link::Attempt attempt, Bytes frame) override;
  void on_closed(Link::Attempt attempt, const protocol::Failure& why) override;
  void on_tick() override;
  [[nodiscard]] bool heeds(Link::Attempt attempt) const {
    return !closing_ && search_.under_way(attempt);
  }
  void take(Link::Attempt attempt, protocol::ServerFrame frame, std::size_t bytes);
  void welcome(Link::Attempt attempt, const protocol::Welcome& welcome);
  void mind_session(Time time);
  void plan_ticks();
  void mind_bells();
  // Ends the attempt, and the session if it is the session's.
  void drop(Link::Attempt attempt, const protocol::Failure& why);
  void end_session(const protocol::Failure& why);

  [[nodiscard]] Time deadline();
  // Throws if there is no session and waiting will not bring one.
  void check_welcome() const;
  Current& await_session(Lock& lock, Time deadline);
  [[nodiscard]] TransactionId next_id();
  [[nodiscard]] bool issued_now(const TransactionId& id) const;
  void send(const protocol::ClientMessage& message);
  [[nodiscard]] std::shared_ptr<Call> ask(protocol::Request request, Footprint* asker = nullptr,
                                          std::vector<Redo> parts = {});
  // Says whether the reply has come.
  [[nodiscard]] bool await(Lock& lock, const Call& call, Time deadline);
  // For requests that are safe to repeat in the next session.
  template <class Reply>
  [[nodiscard]] Reply insist(Lock& lock, const protocol::Request& request);

  void fence_unanswered_changes(Lock& lock);
  void advance_claims();
  // Waits until every claim that `covering()` names is held, or says why `writer` must fail.
  using Covering = std::function<std::vector<protocol::Key>()>;
  [[nodiscard]] std::optional<protocol::Failure> secure_claims(Lock& lock, const Footprint& writer,
                                                               const Covering& covering);

  std::unique_ptr<Link> link_;
  const Settings settings_;
  std::mutex mutex_;
  PageCache cache_;
  std::optional<DiskCache> disk_;
  Pace pace_;
  std::optional<Current> current_;
  Counters counters_;  // `sessions` also tells one session from the next.
  protocol::Key last_key_ = 0;
  Claims claims_{last_key_};
  std::uint64_t claimant_ = 0;                     // Drawn at the first claim.
  std::vector<TransactionId> unanswered_changes_;  // Of check-outs.
  std::vector<Watcher*> watchers_with_bells_;

  std::optional<protocol::Witness> witness_;
  protocol::Failure trouble_;  // Why there is no session.
  Search search_{*link_};
  bool closing_ = false;
  bool disowned_ = false;
  Time next_tick_ = Time::min();
};

// The reply, if it is a `Wanted`. Otherwise throws the failure that it is.
template <class Wanted>
[[nodiscard]] Wanted& expect(protocol::Reply& reply) {
  if (auto* wanted = std::get_if<Wanted>(&reply)) return *wanted;
  if (const auto* failure = std::get_if<protocol::Failure>(&reply)) failure->raise();
  protocol::Failure{protocol::Cause::unavailable, "the server gave the wrong kind of reply"}
      .raise();
}

// Throws LimitExceeded for a label that the server would not take.
void check_label(const std::string& label);

}  // namespace strake::client
