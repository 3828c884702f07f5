#pragma once
#include <deque>

#include "cluster/parts.hpp"

namespace strake::cluster {

// A standby's side of replication in one term: it takes the primary's log, and acknowledges it.
//
// 1. Groups count only in the current stream, and only in order. After a loss it draws another.
// 2. It acknowledges only what it has forced and knows to be on this primary's log.
// 3. If it comes back far behind, it has no stream, and the standby in sync relays the log. Once
// that
//    ends, for any reason, it draws a stream, and takes no relay again until it has caught up.
class Follower {
 public:
  Follower(Parts& parts, Replica& replica, Name primary)
      : parts_(parts), replica_(replica), log_(replica.log()), primary_(std::move(primary)) {}

  void on_append(Append append, Time now);
  void on_relayed(RelayedLog relayed, Time now);
  void on_link_lost(const Name& from, Lane lane);
  // After a force or a mark.
  void on_forced(Time now);
  // The primary has said that its log is durable up to this point.
  void on_durable(LogPoint point);
  // Offers the store what it could not take before, if that is due.
  void retry(Time now);

  [[nodiscard]] Time due() const { return retry_at_; }
  // Whether it has forced the whole log that the primary had when a stream began.
  [[nodiscard]] bool has_whole_log() const { return whole_ && forced() >= *whole_; }
  [[nodiscard]] bool has_applied(std::uint64_t address) const {
    return log_.progress().visible.address >= address;
  }
  // Whether it is sure to have applied the record that opened this term.
  [[nodiscard]] bool has_applied_opening() const { return whole_ && has_applied(*whole_); }
  [[nodiscard]] const Name& primary() const { return primary_; }
  // Whether it lacks a record that is durable, and that the primary's log no longer has.
  [[nodiscard]] bool needs_copy() const { return needs_copy_; }
  // Whether it lacks a record that is durable, and has long had no room for it.
  [[nodiscard]] bool is_stuck(Time now) const;
  [[nodiscard]] Trouble trouble() const;
  [[nodiscard]] bool primary_has_halted() const;

 private:
  struct Relay {
    Name from;
    std::uint64_t request = 0;
    Time heard;
    bool ended = false;
  };

  void restart();
  void seek_relay(Time now);
  void tend_relay(Time now);
  void receive(std::vector<Buffer> groups);
  void prepare_for(std::vector<storage::Space::Demand> wanted, Time now);
  void on_out_of_reach();
  void note_durable(LogPoint point);
  void take_inbox(Time now);
  [[nodiscard]] Acceptance offer(const Buffer& group);
  [[nodiscard]] std::uint64_t forced() const;
  void acknowledge();

  Parts& parts_;
  Replica& replica_;
  storage::LogPipeline& log_;
  const Name primary_;
  Time answered_ = Time::min();
  Time streamed_ = Time::min();
  LogPoint durable_;  // As the primary has said.
  Trouble trouble_ = Trouble::none;
  // Of the bulk lane alone, since the log last came without a gap.
  std::uint64_t lost_links_ = 0;
  Time retry_at_ = never;
  Time waiting_since_ = never;  // For its store to take the next group.
  std::vector<storage::Space::Demand> refused_;
  Time erases_refused_ = never;  // Since when, without a break.

  bool may_seek_relay_ = true;
  std::optional<Relay> relay_;
  std::uint64_t stream_ = 0;
  LogPoint start_;
  StateId state_id_;
  std::optional<std::uint64_t> whole_;  // Once the primary has taken up the stream.
  bool needs_copy_ = false;
  std::uint64_t received_ = 0;
  std::deque<Buffer> inbox_;
  std::uint64_t taken_ = 0;
  LogPoint shared_;
};

}  // namespace strake::cluster
