#pragma once
#include <atomic>

#include "cluster/parts.hpp"

namespace strake::cluster {

// Decides when a primary may answer clients, so that two never do at once.
//
// 1. Any lease of an earlier primary's rests on a heartbeat that this member answered, perhaps in
//    an earlier process, or was this member's own. So service begins only a lease and a read lease
//    after the latest of its last answer, its start, the end of its last service and a founding's
//    last confirmation.
// 2. It goes on only within the lease, and once stopped it never resumes in that term.
class ServiceGate {
 public:
  ServiceGate(const Parts& parts, Time now) : parts_(parts), quiet_since_(now) {}

  // From any thread.
  [[nodiscard]] bool is_open(Time now) const;

  // Whether a standby has to confirm the lease under which it last served. From any thread.
  [[nodiscard]] bool needs_a_standby() const { return needs_a_standby_; }

  // An earlier primary's lease may rest on something that happened at this time.
  void on_answered(Time at) { quiet_since_ = std::max(quiet_since_, at); }
  // This member has begun to lead. It need not wait if `leases_ended`.
  void prepare(bool leases_ended, Time now);
  // `leading` says that the opening record is durable.
  void advance(bool leading, Time lease_end, Time now);
  void stop(const std::optional<Address>& successor, Time now);
  void on_leases_returned(Time last_lost);

  [[nodiscard]] bool serves(Time now) const { return now < open_until_.load(); }
  // Of a member that leads.
  [[nodiscard]] Role role() const { return role_; }
  // Whether it has served and stopped, and no client can have a read lease any more.
  [[nodiscard]] bool leases_ended(Time now) const { return role_ == Role::leaving && now >= due_; }
  // Of one that is leaving.
  [[nodiscard]] Time stopped_at() const { return quiet_since_; }
  // When the wait to begin, or for leases to end, is over.
  [[nodiscard]] Time due() const { return due_; }

 private:
  const Parts& parts_;
  Time quiet_since_;
  Role role_ = Role::standby;
  Time due_ = never;
  std::atomic<Time> open_until_ = Time::min();
  std::atomic<bool> needs_a_standby_ = false;
  mutable std::atomic<bool> refused_ = false;
};

}  // namespace strake::cluster
