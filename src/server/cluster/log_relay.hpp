#pragma once
#include "cluster/parts.hpp"
#include "cluster/recent_log.hpp"

namespace strake::cluster {

// Sends a standby's durable log to a member that is far behind. The primary's link has the clients
// and the newest log to carry, and this one's is all but idle.
class LogRelay {
 public:
  LogRelay(Parts& parts, Replica& replica, Name to, const RelayWanted& wanted)
      : parts_(parts),
        replica_(replica),
        to_(std::move(to)),
        request_(wanted.request),
        sent_(wanted.start) {}

  void on_wanted(const RelayWanted& wanted, Time now);
  // Sends as far as the window and the pace allow.
  void pump(Time now);

  [[nodiscard]] std::uint64_t request() const { return request_; }
  [[nodiscard]] bool over(Time now) const { return now >= heard_ + parts_.settings.copy_silence; }

 private:
  void read_ahead();
  void on_read(const OldLog& old, Time now);

  Parts& parts_;
  Replica& replica_;
  const Name to_;
  const std::uint64_t request_;
  const Jobs::Owner owner_ = Jobs::new_owner();
  LogPoint sent_;
  std::uint64_t taken_ = 0;
  RecentLog unsent_{sent_};
  bool reading_ = false;
  bool read_all_ = false;
  bool said_so_ = false;
  Time heard_;
};

}  // namespace strake::cluster
