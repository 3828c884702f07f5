#pragma once
#include "core/account_changer.hpp"
#include "core/adoptions.hpp"
#include "core/committer.hpp"
#include "core/notary.hpp"
#include "core/upload_turns.hpp"

namespace strake::core {

// All of the core's state. Each part uses only those above it.
struct Parts {
  Parts(Settings chosen, Store& opened, Host& effects, Time now)
      : settings(std::move(chosen)),
        store(opened),
        host(effects),
        committer(settings, store, host, sessions, transactions, callbacks, caches, claims, space,
                  watches, now) {}

  const Settings settings;
  Store& store;
  Host& host;
  Notary notary{settings.signing_key, store};
  Sessions sessions{host};
  SpaceMap space{store.recovered_extents()};
  ClaimTable claims;
  WatchTable watches{settings, sessions, space};
  CopyTable copies{settings.tracked_runs};
  Callbacks callbacks{settings, sessions, copies};
  Caches caches{settings, store, sessions, copies, callbacks};
  Transactions transactions{settings, sessions, space, caches, callbacks};
  Adoptions adoptions{settings, sessions, space, transactions};
  UploadTurns uploads{settings, store, sessions, transactions};
  Committer committer;
  AccountChanger account_changer{host, committer};
  struct Dismissal {
    Session* session;
    const char* why;
  };
  std::optional<Dismissal> dismissal;  // By the message that is being dispatched.
  std::vector<Asker> status_askers;
  HashMap<std::string, std::size_t> fences;  // On other sessions' ids, by the account that asked.
  std::uint64_t messages_received = 0;
};

}  // namespace strake::core
