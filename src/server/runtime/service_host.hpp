#pragma once
#include <condition_variable>
#include <mutex>

#include "base/containers.hpp"
#include "runtime/frame_pool.hpp"
#include "runtime/job_pool.hpp"
#include "runtime/signal.hpp"
#include "runtime/stranger.hpp"
#include "runtime/timer.hpp"
#include "runtime/vitals.hpp"
#include "serving/service.hpp"

namespace strake::server {

class Connection;

// Serves a store for as long as it lives: a Service, its clients' connections, its timer, and the
// threads for its deferred jobs. The workers and the store's threads may outlive it, and serve
// another. Thread-safe.
class ServiceHost final : private serving::Host {
 public:
  struct Surroundings {
    Workers& workers;
    Signal& flush_wanted;
    Vitals& vitals;
    Alarm& alarm;
    // If set, it is asked after each Hello or message has arrived. While it says no, they are held,
    // and nothing more is read from their senders. Call resume() when that may have changed.
    std::function<bool()> may_serve;
  };

  // Frames on their way in or out may take `frame_memory` in all.
  ServiceHost(core::Settings settings, std::size_t frame_memory, Store& store,
              Surroundings surroundings);
  ServiceHost(const ServiceHost&) = delete;
  ServiceHost& operator=(const ServiceHost&) = delete;
  // Calls stop(), with word that the server is stopping.
  ~ServiceHost() override;

  // For a guest whose account the door has checked.
  void admit(Guest guest, protocol::Hello hello);
  void on_revoked(std::string_view account);
  void on_forced(Forced forced);
  [[nodiscard]] std::shared_ptr<const core::Report> report();

  void resume();
  // Acts on no more Hellos or messages. Commits that are in the log are still acknowledged.
  void drain() { draining_ = true; }
  // Sends each client `notice`, at a pace that spreads out the handshakes which it causes, and
  // waits a little for the last of those.
  void warn(const protocol::Failure& notice);
  // Drains, and sends each client `notice`, which asks it to say goodbye. Once none is left,
  // `on_gone` is told when a session last ended without that, or Time::min(): such a client may
  // still trust its cache.
  void recall(const protocol::Failure& notice, std::function<void(Time last_lost)> on_gone);
  // Sends each client what is ready for it and then `last_words`, and waits until all are gone. Not
  // from a worker. Only on_forced() and report() may be called during it, or afterwards.
  void stop(const protocol::Failure& last_words);

 private:
  friend class Connection;
  using Woken = SmallVector<std::shared_ptr<Connection>, 8>;

  void flush() override { around_.flush_wanted.raise(); }
  void halt(const std::string& reason) override;
  void set_timer(Time due) override { timer_->set(due); }
  void defer(std::function<void()> job, bool bulk) override;
  Time now() override { return LeaseClock::now(); }

  // Every call of the service goes through this, unless the server has failed. Afterwards it sees
  // to the connections that the call woke.
  template <class Call>
  void use_service(Call call) {
    if (around_.alarm.sounded()) return;
    Woken woken;
    Woken* const outer = std::exchange(woken_by_this_thread, &woken);
    around_.alarm.guard(call);
    woken_by_this_thread = outer;
    if (!woken.empty()) respond_to(woken);
  }
  void respond_to(const Woken& woken);
  [[nodiscard]] bool may_serve() const;
  void open_held();
  void report_clients(core::HostReport& report);
  void refuse_held(const protocol::Failure& failure);
  void forget(std::uint64_t connection, bool lost);
  void note_if_empty();

  static thread_local Woken* woken_by_this_thread;

  const Surroundings around_;
  FramePool frames_;
  std::atomic<bool> draining_ = false;
  JobPool reads_;
  JobPool scans_;
  const std::shared_ptr<Timer> timer_;
  serving::Service service_;

  std::mutex admitting_;  // Guards these two, and orders admissions with revocations.
  std::deque<Stranger::Greeting> held_;
  std::uint64_t last_connection_ = 0;

  std::mutex mutex_;  // Guards the rest.
  std::condition_variable emptied_;
  HashMap<std::uint64_t, std::shared_ptr<Connection>> connections_;
  Time last_lost_ = Time::min();
  std::function<void(Time)> on_gone_;
};

}  // namespace strake::server
