#pragma once
#include "base/time.hpp"
#include "model/limits.hpp"
#include "model/lineage.hpp"

namespace strake::cluster {

using namespace std::chrono_literals;

struct Settings {
  // Safety rests on these two, so they are the same on all members.
  Duration lease = 400ms;       // The primary's, from sending a heartbeat that all have answered.
  Duration read_lease = 500ms;  // The longest that it grants to a client.

  Duration heartbeat = 40ms;
  Duration standby_silence = 200ms;  // Then it is dropped from the in-sync set.
  Duration primary_silence = 350ms;  // Then a standby takes over.
  Duration register_retry = 50ms;
  Duration register_poll = 500ms;
  // Each candidate gives each better one this long to take over first.
  Duration candidate_spacing = 400ms;
  // A primary that waits this long for the register lets another try.
  Duration register_patience = 2s;
  // An etcd that has its quorum running, but does not work for this long, is founded anew. That
  // costs a pause, so the members wait twice as long while one serves. So does a founder, to try
  // again.
  Duration founding_patience = 5s;
  // A force that takes this long is frozen, and a standby that is this late is behind.
  Duration longest_stall = 1s;
  // A disk is slow if its quickest forces take this long, and ten times as long as another's.
  Duration slow_force = 20ms;

  // Every waiting client has called within this time of a start. No vouch is taken sooner.
  Duration clients_return = 2s;

  Duration copy_silence = 3s;  // Then a copy is given up.
  Duration copy_retry = 1s;

  std::uint64_t window_bytes = 16 * limits::mib;  // Sent to a member and not yet taken.
  std::uint64_t piece_bytes = limits::mib;        // One read of old log, or of a file to copy.
  std::uint64_t recent_bytes = 64 * limits::mib;  // Of log in memory, for a standby that is late.

  Lineage lineage{};  // The folder's.

  // Long enough for `span` to have passed on any other clock.
  [[nodiscard]] static Duration with_margin(Duration span) { return span + span / 20; }
};

}  // namespace strake::cluster
