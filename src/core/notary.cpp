#include "core/notary.hpp"

#include <algorithm>
#include <array>

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "base/check.hpp"

namespace strake::core {

protocol::Witness Notary::attest(CommitNumber commit) const {
  protocol::Witness witness{store_.history(), store_.epochs().back().id, commit};
  witness.signature = signature(witness);
  return witness;
}

Notary::Finding Notary::judge(const protocol::Witness& witness, CommitNumber visible) const {
  if (witness.history != store_.history()) return Finding::consistent;
  if (witness.signature != signature(witness)) return Finding::forged;
  const std::vector<Epoch>& epochs = store_.epochs();
  const auto epoch = std::ranges::find(epochs, witness.epoch, &Epoch::id);
  if (epoch == epochs.end()) return Finding::server_behind;
  const CommitNumber last = epoch + 1 == epochs.end() ? visible : (epoch + 1)->after;
  return witness.commit <= last ? Finding::consistent : Finding::server_behind;
}

std::uint64_t Notary::signature(const protocol::Witness& witness) const {
  const std::array statement{witness.history, witness.epoch, witness.commit};
  std::array<std::uint64_t, EVP_MAX_MD_SIZE / 8> digest{};
  const auto* signed_ok =
      HMAC(EVP_sha256(), key_.data(), static_cast<int>(key_.size()),
           reinterpret_cast<const unsigned char*>(statement.data()), sizeof statement,
           reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  check(signed_ok != nullptr, "HMAC-SHA-256 is available");
  return digest[0];
}

}  // namespace strake::core
