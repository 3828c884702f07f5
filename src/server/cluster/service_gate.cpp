#include "cluster/service_gate.hpp"

#include <fmt/format.h>

#include "base/check.hpp"

namespace strake::cluster {

bool ServiceGate::is_open(Time now) const {
  if (now < open_until_.load()) return true;
  refused_ = true;
  return false;
}

void ServiceGate::prepare(bool leases_ended, Time now) {
  check(role_ != Role::primary, "service stops before the next term's is prepared");
  const Settings& settings = parts_.settings;
  role_ = Role::opening;
  due_ = leases_ended ? now
                      : quiet_since_ + Settings::with_margin(settings.lease + settings.read_lease);
}

void ServiceGate::advance(bool leading, Time lease_end, Time now) {
  const bool begins = role_ == Role::opening && leading && now >= due_ && now < lease_end;
  if (begins) role_ = Role::primary;
  if (role_ != Role::primary) return;
  needs_a_standby_ = !parts_.alone();
  open_until_ = lease_end;
  if (begins) {
    parts_.host.note(fmt::format("serving as the primary of term {}", parts_.term.number));
    parts_.host.start_serving();
  } else if (now < lease_end && refused_ && refused_.exchange(false)) {
    parts_.host.resume_serving();
  }
}

void ServiceGate::stop(const std::optional<Address>& successor, Time now) {
  if (role_ == Role::opening) role_ = Role::standby;
  if (role_ != Role::primary) return;
  open_until_ = Time::min();
  role_ = Role::leaving;
  quiet_since_ = now;
  due_ = now + Settings::with_margin(parts_.settings.read_lease);
  parts_.host.stop_serving(successor);
}

void ServiceGate::on_leases_returned(Time last_lost) {
  if (role_ != Role::leaving) return;
  due_ = std::min(due_, last_lost + Settings::with_margin(parts_.settings.read_lease));
}

}  // namespace strake::cluster
