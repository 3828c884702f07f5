#pragma once
#include "base/latch.hpp"
#include "store/commit/flush_pace.hpp"
#include "store/store.hpp"

namespace strake {

// Moves a store's log from appended to forced, durable and visible. It has no thread or clock, and
// reaches the disk only through the store, so a server, a restore and the simulator all run it.
//
// A group passes three stages: it is forced, marked and indexed. Each stage has one thread at a
// time, so only one force of the log is ever in flight. The host lends two threads, or one, which
// may wait for the disk. A thread takes the last stage that has work, so it usually carries one
// group all the way, while the other forces the next: on a slow disk during its mark, and
// otherwise during its indexing. After any call throws, stop the server.
class LogDriver {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    [[nodiscard]] virtual Time now() = 0;
    // Has one thread call step(), as soon as any is free. From any thread.
    virtual void wake() = 0;
    // The commits up to this one become visible only once this has returned.
    virtual void await_followers(CommitNumber /*durable*/) {}
    // A later state is visible. These come in order, one at a time.
    virtual void publish(Forced forced) = 0;
    // In its place, a standby has applied more of its primary's log.
    virtual void on_followed() {}
    // The disk has taken this long over a group and its mark.
    virtual void note_force(Duration /*took*/) {}
  };

  // The log is capped once it has stood still for this long.
  static constexpr std::chrono::milliseconds cap_after{100};

  LogDriver(Store& store, Host& host) : store_(store), host_(host) {}

  // After an append, or any other change that may give the log work. It wakes a thread only if
  // that could begin sooner than one otherwise would. From any thread.
  void on_work();
  // Runs one stage, if any is due. The thread calls again by the time that this gives.
  [[nodiscard]] Time step();
  // Forces and publishes all that has been appended, whatever the pace. While no step runs.
  void flush();
  // Likewise, and caps the log. Before the server stops.
  void finish();

 private:
  enum class Stage : std::uint8_t { force, mark, index, cap };
  struct Next {
    Stage stage = Stage::force;
    Time due = never;
  };

  [[nodiscard]] Next next_stage(Time now) const STRAKE_REQUIRES(latch_);
  [[nodiscard]] Time next_force(Time now) const STRAKE_REQUIRES(latch_);
  // Says whether a thread must be woken.
  [[nodiscard]] bool summon(Time now) STRAKE_REQUIRES(latch_);
  void begin(Stage stage, Time now) STRAKE_REQUIRES(latch_);
  void run(Stage stage, Time began);
  void force(Time began);
  void mark(Time began);
  void index();
  void cap();
  void note_disk(Duration took, Time now) STRAKE_REQUIRES(latch_);

  Store& store_;
  Host& host_;

  mutable Latch latch_;
  bool forcing_ STRAKE_GUARDED_BY(latch_) = false;
  bool indexing_ STRAKE_GUARDED_BY(latch_) = false;
  std::optional<Time> marking_since_ STRAKE_GUARDED_BY(latch_);
  // The force of a group whose mark has yet to begin, and that of the group which is being marked.
  std::optional<Duration> unmarked_ STRAKE_GUARDED_BY(latch_);
  std::optional<Duration> being_marked_ STRAKE_GUARDED_BY(latch_);
  Time step_due_ STRAKE_GUARDED_BY(latch_) = never;  // Some thread will call step() by then.
  Time forced_at_ STRAKE_GUARDED_BY(latch_);
  Time cap_at_ STRAKE_GUARDED_BY(latch_) = never;
  std::uint64_t cleared_ STRAKE_GUARDED_BY(latch_) = 0;  // The followers have the log up to here.
  FlushPace pace_ STRAKE_GUARDED_BY(latch_);
  Duration last_group_ STRAKE_GUARDED_BY(latch_){};
  UsualTime usual_force_ STRAKE_GUARDED_BY(latch_);
  UsualTime usual_mark_ STRAKE_GUARDED_BY(latch_);
};

}  // namespace strake
