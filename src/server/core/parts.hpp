#pragma once
#include "base/shared_latencies.hpp"
#include "core/adoptions.hpp"
#include "core/agenda.hpp"
#include "core/committer.hpp"
#include "core/contested_objects.hpp"

namespace strake::core {

// Counted by the threads that serve sessions, outside the core.
struct Traffic {
  std::atomic<std::uint64_t> messages_received = 0;
  std::atomic<std::uint64_t> messages_sent = 0;
  std::atomic<std::uint64_t> pages_sent = 0;
  SharedLatencies core_waits;
  SharedLatencies fetch_locks;
  SharedLatencies fetch_memory;
  SharedLatencies fetch_disk;
  SharedLatencies fetch_scan;
};

// All of the core's state. Each part uses only those above it.
struct Parts {
  Parts(Settings chosen, Store& opened, coherence::VisibleState& state, coherence::CopyTable& table,
        Time now)
      : settings(std::move(chosen)),
        store(opened),
        visible(state),
        copies(table),
        committer(settings, store, sessions, transactions, callbacks, publisher, guard, space, room,
                  now) {}

  const Settings settings;
  Store& store;
  coherence::VisibleState& visible;
  coherence::CopyTable& copies;
  Sessions sessions{settings, visible, store.epochs().size() - 1,
                    id_origin(store.recovered_extents())};
  SpaceMap space{store.recovered_extents()};
  Occupancy occupancy{space, store};
  RedoRoom room{settings};
  Agenda agenda;
  ClaimTable claims;
  CheckOutTable check_outs{space, settings.checked_out, store.entries()};
  WriteGuard guard{claims, check_outs};
  ContestedObjects contested{settings.contested_objects};
  WatchTable watches{settings, sessions, space};
  Callbacks callbacks{settings, sessions, copies};
  Publisher publisher{settings, store, visible, copies, watches, occupancy};
  Transactions transactions{settings, sessions, space, callbacks};
  Adoptions adoptions{sessions, space, transactions};
  Committer committer;
  Session* dismissed = nullptr;  // By the message that is being dispatched.
  Traffic traffic;
};

}  // namespace strake::core
