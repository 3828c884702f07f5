#pragma once
#include <condition_variable>

#include "base/containers.hpp"
#include "base/mutex.hpp"
#include "runtime/connections/incoming_client.hpp"
#include "runtime/connections/message_pool.hpp"
#include "runtime/health/server_health.hpp"
#include "runtime/reads/readers.hpp"
#include "runtime/threads/signal.hpp"
#include "runtime/threads/timer.hpp"
#include "serving/service.hpp"

namespace strake::server {

class Connection;

// A primary's right to serve. Thread-safe.
class PrimaryLease {
 public:
  virtual ~PrimaryLease() = default;
  // Whether what has arrived by now may be acted on.
  [[nodiscard]] virtual bool holds() const = 0;
  // There is proof of an acknowledged commit that this server lacks.
  virtual void on_lost_commit(const std::string& reason) = 0;
  // There is proof that the database has gone on in another generation.
  virtual void on_replaced(const std::string& reason) = 0;
  // Whether a standby has to confirm the lease.
  [[nodiscard]] virtual bool needs_a_standby() const = 0;
};

// Serves a store for as long as it lives: a Service, its clients' connections, its timer, and the
// threads for its deferred jobs. Thread-safe.
class ServiceHost final : private serving::Host {
 public:
  struct Dependencies {
    Workers& workers;
    std::function<void()> on_append;
    ServerHealth& server_health;
    Alarm& alarm;
    PrimaryLease* primary_lease = nullptr;  // For a member of a cluster.
    std::function<void()> ask_primary{};    // For a standby.
  };

  // Messages on their way in or out share a pool of `pool_bytes`.
  ServiceHost(core::Settings settings, std::size_t pool_bytes, Store& store,
              Dependencies dependencies);
  ServiceHost(const ServiceHost&) = delete;
  ServiceHost& operator=(const ServiceHost&) = delete;
  // Sends each client what is ready for it and word that the server is stopping, and waits until
  // all are gone.
  ~ServiceHost() override;

  // For an incoming client whose account the listener has checked. There are `seats` for sessions
  // in all.
  void admit(IncomingClient incoming_client, const protocol::Hello& hello, std::size_t seats);
  // See Core::change_accounts().
  void change_accounts(AccountRecord record, std::function<void(Admission)> done);
  [[nodiscard]] core::CatalogueNames& names() { return service_.names(); }
  void on_forced(Forced forced);
  // These three are as the service's.
  void on_followed(Followed followed);
  [[nodiscard]] serving::Confirmations& confirmations() { return service_.confirmations(); }
  [[nodiscard]] CommitNumber visible_commit() const { return service_.visible_commit(); }
  // Nothing if the core has not answered in that time. The second is as JSON.
  [[nodiscard]] std::shared_ptr<const core::Report> report(Duration patience);
  [[nodiscard]] std::optional<std::string> status(Duration patience);
  // Acts on no more messages. Commits that are in the log are still acknowledged.
  void drain() { draining_ = true; }
  // If not, messages wait until resume().
  [[nodiscard]] bool may_serve() const {
    return !draining_ && !alarm_.sounded() &&
           (primary_lease_ == nullptr || primary_lease_->holds());
  }
  void resume();
  // To every client, with `pause` after each, or less if all would take longer than `longest`. Says
  // whether there was any.
  bool tell_all(const protocol::ServerFrame& frame, Duration pause = {}, Duration longest = {});
  // Drains, and ends each session with `last_words`. It does not wait.
  void dismiss_all(const protocol::Failure& last_words);
  // Drains, gives each client the notice, and awaits only the Goodbye of those that have a read
  // lease. Once all have gone, `on_gone` hears when one last went with its lease, or Time::min().
  void recall(const protocol::Failure& notice, std::function<void(Time)> on_gone);

 private:
  friend class Connection;
  using Woken = SmallVector<std::shared_ptr<Connection>, 8>;
  using Connections = HashMap<std::uint64_t, std::shared_ptr<Connection>>;

  void flush() override { on_append_(); }
  void ask_primary() override { ask_primary_(); }
  void halt(const std::string& reason) override;
  void on_replaced(const std::string& reason) override;
  void note_ousted(const core::Peer& peer, const std::string& reason) override;
  void set_timer(Time due) override { timer_->set(due); }
  void defer(serving::Job job) override;
  Time now() override { return LeaseClock::now(); }

  // Every call of the service that has effects goes through this, unless the server has failed.
  // Afterwards it sees to the connections that the call woke.
  template <class Call>
  void use_service(Call call) {
    if (alarm_.sounded()) return;
    Woken woken;
    Woken* const outer = std::exchange(woken_by_this_thread, &woken);
    alarm_.guard(call);
    woken_by_this_thread = outer;
    if (!woken.empty()) respond_to(woken);
  }
  void respond_to(const Woken& woken);
  [[nodiscard]] Connections connections();
  void forget(std::uint64_t connection, bool kept_read_lease);
  // Needs the mutex.
  void note_if_empty() STRAKE_REQUIRES(mutex_);

  static thread_local Woken* woken_by_this_thread;

  Store& store_;
  Workers& workers_;
  const std::function<void()> on_append_;
  ServerHealth& server_health_;
  Alarm& alarm_;
  PrimaryLease* const primary_lease_;
  const std::function<void()> ask_primary_;
  MessagePool pool_;
  std::atomic<bool> draining_ = false;
  std::atomic<bool> recalling_ = false;
  protocol::Failure recall_notice_;  // Set before that.
  std::atomic<std::uint64_t> last_connection_ = 0;
  Readers readers_;
  const std::shared_ptr<Timer> timer_;
  serving::Service service_;

  Mutex mutex_;
  std::condition_variable emptied_;
  Connections connections_ STRAKE_GUARDED_BY(mutex_);
  Time last_lost_ STRAKE_GUARDED_BY(mutex_) = Time::min();
  std::function<void(Time)> on_gone_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::server
