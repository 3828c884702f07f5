#pragma once
#include <atomic>

#include "base/latch.hpp"
#include "store/flush_pace.hpp"
#include "store/store.hpp"

namespace strake {

// Moves a store's log from appended to forced, durable and visible. It has no thread or clock, and
// reaches the disk only through the store, so a server, a restore and the simulator all run it.
//
// Its host lends it four kinds of thread, which may be one and the same:
//
//   one writer       calls write() when woken, and again at the time that this returns
//   any indexer      calls index() when woken
//   any maintainers  call maintain(), and may rest a little when it finds nothing to do
//   any absorber     does likewise with absorb(), the part of that which reads and writes no page
//
// After any of them throws, stop the server.
class LogDriver {
 public:
  // No call may wait for the disk or the network.
  class Host {
   public:
    virtual ~Host() = default;
    [[nodiscard]] virtual Time now() = 0;
    virtual void wake_writer() = 0;
    virtual void wake_indexer() = 0;
    // A later state is visible. These come in order.
    virtual void publish(Forced forced) = 0;
    // From the writer, around each force.
    virtual void force_begins() {}
    virtual void force_ends() {}
    // From a primary's writer, before it forces the group: the bytes for its standbys.
    virtual void send(const Buffer& /*group*/) {}
  };

  // The log's end is recorded once it has stood still for the first, and at least once in the
  // second.
  static constexpr Duration quiet_before_record = std::chrono::milliseconds(100);
  static constexpr Duration longest_unrecorded = std::chrono::seconds(1);

  LogDriver(Store& store, Host& host) : store_(store), host_(host) {}

  // Forces once, if there is anything to force and the disk's pace allows.
  [[nodiscard]] Time write();
  void index();
  // Both say whether they found any work.
  bool absorb() { return store_.absorb(); }
  bool maintain();
  // Once the writer has run out of work and the maintainers have stopped: indexes all that is
  // durable, and records its end.
  void finish();

  // The store will know that the log is durable this far, even after a power cut. Zero at first.
  [[nodiscard]] std::uint64_t recorded_end() const { return recorded_end_; }

  // As the store's calls of these names, and they wake whoever then has work.
  [[nodiscard]] Acceptance accept(std::uint64_t term, Bytes groups);
  void note_replicated(LogPoint point);
  [[nodiscard]] Admission begin_epoch(std::uint64_t epoch, std::uint64_t term);
  [[nodiscard]] Admission append_accounts(AccountsRecord accounts);

 private:
  void record_end_if_due(Time now);

  Store& store_;
  Host& host_;
  FlushPace pace_;  // The writer's.
  Latch indexing_;  // Keeps the visible states in order on their way to the host.

  std::atomic<bool> recording_ = false;  // The maintainer that sets it owns the rest.
  std::uint64_t seen_end_ = 0;
  Time seen_at_;
  std::atomic<std::uint64_t> recorded_end_ = 0;  // Anyone may read it.
  Time recorded_at_;
};

}  // namespace strake
