#pragma once
#include <mutex>

#include "base/latch.hpp"
#include "store/commit/flush_pace.hpp"
#include "store/store.hpp"

namespace strake {

// Moves a store's log from appended to forced, durable and visible. It has no thread or clock, and
// reaches the disk only through the store, so a server, a restore and the simulator all run it.
//
// Its host lends it two threads, which may be one and the same. Both may wait for the disk.
//
//   the writer   calls write() after any append, and at the time that the last call returned,
//                whichever comes first
//   the indexer  calls index() when woken
//
// After either throws, stop the server.
class LogDriver {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    [[nodiscard]] virtual Time now() = 0;
    virtual void wake_indexer() = 0;
    // A later state is visible. These come in order, from either thread.
    virtual void publish(Forced forced) = 0;
    // Both are from the writer, after each force. The commits up to the one that is given become
    // durable when the second returns, and the next group waits for that.
    virtual void note_force(Duration /*took*/) {}
    virtual void await_followers(CommitNumber /*forced*/) {}
  };

  // The log is capped once it has stood still for this long.
  static constexpr std::chrono::milliseconds cap_after{100};

  LogDriver(Store& store, Host& host) : store_(store), host_(host) {}

  // Forces once, if there is anything to force and the disk's pace allows.
  [[nodiscard]] Time write();
  void index();
  // Forces and publishes all that has been appended, whatever the pace. For the writer.
  void flush();
  // Likewise, and caps the log. For the writer, before it stops.
  void finish();

 private:
  void force();

  Store& store_;
  Host& host_;
  FlushPace pace_;  // The writer's, as is the next.
  Time cap_at_ = never;
  Latch indexing_;  // Keeps the visible states in order on their way to the host.
  std::atomic<bool> is_indexing_ = false;
};

}  // namespace strake
