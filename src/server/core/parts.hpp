#pragma once
#include "base/shared_latencies.hpp"
#include "core/commit/account_changer.hpp"
#include "core/commit/committer.hpp"
#include "core/commit/verdicts.hpp"
#include "core/locks/contested_objects.hpp"
#include "core/rights/authority.hpp"
#include "core/sessions/failure_counts.hpp"
#include "core/transactions/adoptions.hpp"
#include "core/transactions/rerun_tally.hpp"

namespace strake::core {

// Counted by the threads that serve sessions, outside the core.
struct Traffic {
  std::atomic<std::uint64_t> messages_received = 0;
  std::atomic<std::uint64_t> messages_sent = 0;
  std::atomic<std::uint64_t> pages_sent = 0;
  SharedLatencies core_waits;
  SharedLatencies fetch_memory;
  SharedLatencies fetch_disk;
  SharedLatencies fetch_scan;
  FailureCounts failures;
};

// All of the core's state. Each part uses only those above it.
struct Parts {
  Parts(Settings chosen, Store& opened, coherence::VisibleState& state, coherence::CopyTable& table,
        Time now)
      : settings(std::move(chosen)),
        store(opened),
        visible(state),
        copies(table),
        committer(settings,
                  {store, sessions, admission, transactions, trades, waits, callbacks, publisher,
                   claims, check_outs, space},
                  now) {
    if (!settings.on_standby) check_outs.recover();
  }

  const Settings settings;
  Store& store;
  coherence::VisibleState& visible;
  coherence::CopyTable& copies;
  Authority authority{store};
  Sessions sessions{settings, visible};
  SpaceMap space{store.recovered_extents()};
  Occupancy occupancy{space, store, !settings.on_standby};
  CheckOutTable check_out_table{space, sessions, visible, authority.names()};
  ClaimTable claims{&check_out_table};
  CheckOuts check_outs{check_out_table, store, sessions, space, claims};
  ContestedObjects contested{settings.contested_objects};
  WatchTable watches{settings, sessions, space};
  Callbacks callbacks{settings, sessions, copies};
  Publisher publisher{settings, store, visible, copies, watches, occupancy};
  LockTable locks{settings.longest_patience};
  AdmissionControl admission{settings, locks, store, sessions};
  Transactions transactions{settings, sessions, space, callbacks, locks, admission};
  Trades trades{settings, sessions, space, transactions};
  Waits waits{settings, sessions, transactions, trades, callbacks};
  Adoptions adoptions{settings, sessions, space, transactions};
  Committer committer;
  AccountChanger account_changer{sessions, committer};
  Verdicts verdicts{store, sessions};
  struct Dismissal {
    Session* session;
    const char* why;
  };
  std::optional<Dismissal> dismissal;  // By the message that is being dispatched.
  std::vector<Requester> status_requesters;
  HashMap<std::string, std::size_t> fences;  // On other sessions' ids, by the account that asked.
  Latencies fetch_locks;
  RerunTally reruns;
  Traffic traffic;
};

}  // namespace strake::core
