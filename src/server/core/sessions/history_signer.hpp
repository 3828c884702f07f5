#pragma once
#include <string>

#include "protocol/handshake.hpp"
#include "store/store.hpp"

namespace strake::core {

// Detects a server that was started from an old copy of its data. It signs statements of the newest
// commit, which clients bring back when they reconnect, and checks them against its own history.
// The signature keeps a client from stopping the server with a lie. A statement names only a commit
// and the epoch that made it, so one from an old copy that only served reads is true here too.
class HistorySigner {
 public:
  enum class Finding : std::uint8_t { consistent, forged, server_behind };

  HistorySigner(std::string key, const Store& store) : key_(std::move(key)), store_(store) {}

  [[nodiscard]] protocol::Witness attest(CommitNumber commit) const;
  // S5. A witness from another history proves nothing.
  [[nodiscard]] Finding judge(const protocol::Witness& witness, CommitNumber visible) const;

 private:
  [[nodiscard]] std::uint64_t signature(const protocol::Witness& witness) const;

  std::string key_;
  const Store& store_;
};

}  // namespace strake::core
