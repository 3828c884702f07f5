#include "engine/reading/wait_record.hpp"

#include <array>

namespace strake {
namespace {

// It needs no destructor, so a transaction may end while its thread or its program does.
struct LastWaits {
  std::uint32_t reruns;
  Duration reading, committing, locks, callbacks, room, log;
  std::size_t name_size;
  std::array<char, 512> name;
};

thread_local LastWaits
    latest_waits{};  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

Waits last_waits() {
  return {latest_waits.reruns,     latest_waits.reading,
          latest_waits.committing, latest_waits.locks,
          latest_waits.callbacks,  latest_waits.room,
          latest_waits.log,        {latest_waits.name.data(), latest_waits.name_size}};
}

void client::WaitRecord::add(protocol::CommitWaits at_server) noexcept {
  waits_.locks = at_server.locks;
  waits_.callbacks = at_server.callbacks;
  waits_.room = at_server.room;
  waits_.log = at_server.log;
  waits_.waited_for = std::move(at_server.waited_for);
}

void client::WaitRecord::publish(std::uint32_t reruns) const {
  if (hidden_ > 0) return;
  LastWaits& kept = latest_waits;
  kept.reruns = reruns;
  kept.reading = waits_.reading;
  kept.committing = waits_.committing;
  kept.locks = waits_.locks;
  kept.callbacks = waits_.callbacks;
  kept.room = waits_.room;
  kept.log = waits_.log;
  kept.name_size = waits_.waited_for.copy(kept.name.data(), kept.name.size());
}

}  // namespace strake
