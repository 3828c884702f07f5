#pragma once
#include "cluster/copy_sender.hpp"
#include "cluster/recent_log.hpp"

namespace strake::cluster {

// The primary's end of its log to one other member. It sends from memory or from the disk, and a
// copy of the store when the log no longer reaches.
//
// A stream counts only once its start is known to be on this log.
class Feed {
 public:
  Feed(Parts& parts, Store& store, const RecentLog& recent, CatchUpPace& pace, Name name);

  void on_ack(const Ack& ack, Time now);
  void on_copy_ack(const CopyAck& ack, Time now);
  // Sends whatever is new, as far as the window and the pace allow.
  void pump(Time now);
  void heartbeat(Time now);
  // Begins, resumes or gives up a copy.
  void tend_copy(Time now);

  // When the latest message that it has answered was sent.
  [[nodiscard]] Time answered() const { return answered_; }
  // By how much its quickest round trip since the last call was longer than its quickest ever.
  [[nodiscard]] Duration take_queueing(Time now);
  [[nodiscard]] Time heard() const { return heard_; }
  [[nodiscard]] std::optional<LogPoint> forced() const;
  // Where it will be sent log from next, if it is being sent any.
  [[nodiscard]] std::optional<std::uint64_t> wants_from(Time now) const;
  // What keeps it from being in sync. One that is not yet has to be closer behind.
  [[nodiscard]] Trouble trouble(bool in_sync, Time now) const;
  // Whether it keeps up, even if its disk is slow or full.
  [[nodiscard]] bool keeps_up(bool in_sync, Time now) const;

 private:
  enum class Fit : std::uint8_t { unknown, on_log, out_of_reach, diverged };

  // A standby is as late as the time that it takes to force what the primary has.
  struct Mark {
    std::uint64_t address = 0;
    Time set;
  };

  struct Stream {
    std::uint64_t id = 0;
    Lineage lineage;
    std::uint64_t whole = 0;
    LogPoint sent;
    std::uint64_t taken = 0;
    LogPoint forced;
    Fit fit = Fit::unknown;
    bool reading = false;
    RecentLog old{LogPoint{}};  // Read from the disk, and not all sent.
    std::optional<Mark> mark;
    std::optional<Duration> lateness;  // For the last mark.
    Jobs::Owner owner = Jobs::new_owner();
  };

  [[nodiscard]] bool silent(Time now) const;
  void pump_log(Time now);
  void read_old_log();
  void send(std::vector<Buffer> groups, Time now);
  void measure(Time now);

  Parts& parts_;
  Store& store_;
  const RecentLog& recent_;
  CatchUpPace& pace_;
  const Name name_;
  Time heard_;
  Time answered_ = Time::min();
  Duration quickest_ever_ = Duration::max();
  std::optional<Duration> quickest_lately_;
  Stream stream_;
  std::optional<CopySender> copy_;
  Time next_copy_ = Time::min();
};

}  // namespace strake::cluster
