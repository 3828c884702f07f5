#pragma once
#include <memory>
#include <string>

#include <openssl/types.h>

#include "protocol/handshake.hpp"
#include "store/store.hpp"

namespace strake::core {

// Signs statements of how far the history has come, and judges those that clients bring back.
// The signature keeps a client from stopping the server with a lie. A statement names only a commit
// and the epoch that made it, so one from an old copy that took no commit is true here too.
class Notary {
 public:
  enum class Finding : std::uint8_t { consistent, forged, server_behind };

  Notary(const std::string& key, const Store& store);

  [[nodiscard]] protocol::Witness attest(CommitNumber commit) const;
  // S5. A witness from another history proves nothing.
  [[nodiscard]] Finding judge(const protocol::Witness& witness, CommitNumber newest) const;
  // Those that made a commit, and the present one.
  [[nodiscard]] std::vector<protocol::EpochStart> epochs() const;

 private:
  [[nodiscard]] std::uint64_t signature(const protocol::Witness& witness) const;

  [[nodiscard]] std::uint64_t epoch_of(CommitNumber commit) const;

  // SipHash, with its key set. It is cheap enough for the core to sign after each force.
  std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> mac_;
  const Store& store_;
};

}  // namespace strake::core
