#pragma once
#include <optional>

#include "core/host/settings.hpp"
#include "protocol/handshake.hpp"
#include "store/store.hpp"

namespace strake::core {

// Detects a server that was started from an old copy of its data. It signs statements of the newest
// commit, which clients bring back when they reconnect, and has judge_copy() judge the store by
// them. The signature keeps a client from stopping the server with a lie. A statement names only a
// commit and the epoch that made it, so one from an old copy that only served reads is true here
// too.
class HistorySigner {
 public:
  // Both must outlive it.
  HistorySigner(const Settings& settings, const Store& store)
      : settings_(settings), store_(store) {}

  [[nodiscard]] protocol::Witness attest(CommitNumber commit) const;
  // S5. For a Hello that has a witness, and whose account has been accepted. Nothing if the verdict
  // would rest on a forgery.
  [[nodiscard]] std::optional<Currency> judge(const protocol::Hello& hello,
                                              CommitNumber visible) const;

 private:
  const Settings& settings_;
  const Store& store_;
};

}  // namespace strake::core
