#pragma once
#include "cluster/parts.hpp"

namespace strake::cluster {

// Mends a member's log in place with another member's groups, whether or not its store is open, and
// gives the others its own.
class LogRepairer {
 public:
  // `store` is null if it is closed, and stays so while this object's jobs run.
  LogRepairer(Parts& parts, Disk& disk, Store* store) : parts_(parts), disk_(disk), store_(store) {}

  void on_damage(LogPoint point);
  void heartbeat(Time now);
  void on_request(const Name& from, const LogWanted& wanted);
  void on_copy(LogCopy copy);

  // Whether it has yet to mend some damage, or to try all the others for that.
  [[nodiscard]] bool busy() const { return damage_.has_value(); }
  [[nodiscard]] bool has_mended() const { return has_mended_; }

 private:
  Parts& parts_;
  Disk& disk_;
  Store* const store_;
  const Jobs::Owner owner_ = Jobs::new_owner();
  std::optional<LogPoint> damage_;
  std::size_t tries_ = 0;
  Time next_try_ = Time::min();  // `never` while it writes.
  bool has_mended_ = false;
};

}  // namespace strake::cluster
