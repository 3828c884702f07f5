#pragma once
#include "cluster/lateness.hpp"
#include "cluster/recent_log.hpp"
#include "cluster/store_keeper.hpp"

namespace strake::cluster {

// What all of a primary's feeds send.
struct Outflow {
  RecentLog recent;
  bool mark = false;  // As in Append.
};

// The primary's end of its log to one other member. It sends from memory or from the disk.
//
// A stream counts only once its start is known to be on this log.
class Feed {
 public:
  Feed(Parts& parts, OpenStore& open, const Outflow& outflow, Name name);

  void on_ack(Ack ack, Time now);
  // Sends whatever is new, as far as the window and the pace allow.
  void pump(Time now);
  void heartbeat(const std::optional<Append::Beat>& beat, Time now);
  void on_own_force(Time now);
  // Both other members have forced the log up to this address.
  void compare_with(std::uint64_t address, Time now);
  void on_link_lost() { link_lost_ = true; }

  // When the latest message that it has answered was sent.
  [[nodiscard]] Time answered() const { return answered_; }
  // By how much its quickest round trip since the last call was longer than its quickest ever.
  [[nodiscard]] Duration take_queueing(Time now);
  [[nodiscard]] Time heard() const { return heard_; }
  // Both are addresses on this log, or zero.
  [[nodiscard]] std::uint64_t forced() const { return on_log() ? stream_.forced : 0; }
  [[nodiscard]] std::uint64_t marked() const { return on_log() ? stream_.marked : 0; }
  [[nodiscard]] const StandbyRoom& room() const { return stream_.room; }
  // Where it will be sent log from next, if it is being sent any.
  [[nodiscard]] std::optional<std::uint64_t> wants_from(Time now) const;
  // What keeps it from being in sync, but for slowness(). One that is not yet has to be closer
  // behind.
  [[nodiscard]] Trouble trouble(bool in_sync, Time now) const;
  // Whether it is less than `allowed` behind, even if its disk is slow or full.
  [[nodiscard]] bool keeps_up(bool in_sync, Duration allowed, Time now) const;
  [[nodiscard]] const Slowness& slowness() const { return slowness_; }
  // Whether two copies have not got it past log that this member cannot read.
  [[nodiscard]] bool cannot_read_log() const { return unreadable_at_.size() > 2; }

 private:
  enum class Fit : std::uint8_t { unknown, on_log, out_of_reach, diverged };

  struct Stream {
    std::uint64_t id = 0;
    StateId state_id;
    std::uint64_t whole = 0;
    LogPoint sent;
    std::uint64_t forced = 0;
    std::uint64_t marked = 0;
    StandbyRoom room;
    Fit fit = Fit::unknown;
    Time next_read = Time::min();  // `never` while one is under way.
    std::optional<Time> unreadable_since;
    RecentLog old{LogPoint{}};  // Read from the disk, and not all sent.
    Jobs::Owner owner = Jobs::new_owner();
  };

  [[nodiscard]] bool on_log() const { return stream_.fit == Fit::on_log; }
  [[nodiscard]] bool silent(Time now) const;
  void read_old_log();
  void on_old_log(const OldLog& old, Time now);
  void on_unreadable(Time now);
  void send(std::vector<Buffer> groups, Time now, const std::optional<Append::Beat>& beat = {});

  Parts& parts_;
  Replica& replica_;
  LogRepairer& repairer_;
  const Outflow& outflow_;
  const Name name_;
  Time heard_;
  Time answered_ = Time::min();
  Time streamed_ = Time::min();
  Duration quickest_ever_ = Duration::max();
  std::optional<Duration> quickest_lately_;
  Lateness lateness_;
  Slowness slowness_{parts_.settings};
  bool link_lost_ = false;                 // Since it was last heard.
  std::set<std::uint64_t> unreadable_at_;  // Since any old log was last read.
  Stream stream_;
};

}  // namespace strake::cluster
