#pragma once
#include <memory>
#include <mutex>
#include <string>

#include <strake/counters.hpp>

#include "client/feeds.hpp"
#include "client/id_pool.hpp"
#include "client/link.hpp"
#include "client/pace.hpp"
#include "client/session.hpp"

namespace strake::client {

struct Settings {
  std::string account;
  std::string secret;
  std::string label;
  std::size_t cache_bytes = 0;
  Duration timeout{};  // For each wait.
};

// One connection and one page cache, shared by threads. It reconnects by itself. Calls block for
// at most the timeout each time they wait, and throw the public errors.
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

  [[nodiscard]] protocol::Key claim(std::span<const ObjectId> objects, const std::string& label);
  // False once the claim's session has ended.
  [[nodiscard]] bool holds(protocol::Key claim);
  void release(protocol::Key claim);

  [[nodiscard]] Counters counters();
  // The newest commit that the present session has heard of.
  [[nodiscard]] CommitNumber newest_commit();
  [[nodiscard]] Duration timeout() const { return settings_.timeout; }
  [[nodiscard]] Time now() { return link_->now(); }
  // Whether it is time to stop waiting or rerunning.
  [[nodiscard]] bool over(Time deadline) { return now() >= deadline || link_->interrupted(); }
  // Waits a random time that grows with `retries`.
  void back_off(unsigned retries);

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
    HashSet<std::uint64_t> settled;  // Sequences that can never commit.
    HashSet<protocol::Key> claims;
    Feeds feeds;
  };

  void on_connected(Link::Attempt attempt) override;
  void on_frame(Link::Attempt attempt, Bytes frame) override;
  void on_closed(Link::Attempt attempt, const protocol::Failure& why) override;
  void on_tick() override;
  void take(protocol::ServerFrame frame);
  void plan_ticks();
  void connect();
  void drop(const protocol::Failure& why);

  [[nodiscard]] Time deadline();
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

  const std::unique_ptr<Link> link_;
  const Settings settings_;
  std::mutex mutex_;
  PageCache cache_;
  Pace pace_;
  std::optional<Current> current_;
  Counters counters_;  // `sessions` also tells one session from the next.
  protocol::Key last_key_ = 0;

  std::optional<protocol::Witness> witness_;
  protocol::Failure trouble_;  // Why there is no session.
  Link::Attempt attempt_ = 0;
  bool connecting_ = false;
  unsigned failed_attempts_ = 0;
  Time next_tick_ = Time::min();
  Time greeted_;
  Time next_step_;  // When to give up the present attempt, or to make the next.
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
