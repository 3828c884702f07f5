#include "core/notary.hpp"

#include <algorithm>
#include <array>

#include <openssl/evp.h>
#include <openssl/sha.h>

#include "base/check.hpp"

namespace strake::core {
namespace {

constexpr std::size_t siphash_key_bytes = 16;

EVP_MAC_CTX* new_siphash() {
  EVP_MAC* siphash = EVP_MAC_fetch(nullptr, "SIPHASH", nullptr);
  check(siphash != nullptr, "SipHash is available");
  EVP_MAC_CTX* context = EVP_MAC_CTX_new(siphash);
  EVP_MAC_free(siphash);
  return context;
}

}  // namespace

Notary::Notary(const std::string& key, const Store& store)
    : mac_(new_siphash(), EVP_MAC_CTX_free), store_(store) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(key.data()), key.size(), digest.data());
  check(mac_ && EVP_MAC_init(mac_.get(), digest.data(), siphash_key_bytes, nullptr) == 1,
        "SipHash takes its key");
}

protocol::Witness Notary::attest(CommitNumber commit) const {
  protocol::Witness witness{store_.history(), store_.epochs().back().id, commit, epoch_of(commit)};
  witness.signature = signature(witness);
  return witness;
}

Notary::Finding Notary::judge(const protocol::Witness& witness, CommitNumber newest) const {
  if (witness.history != store_.history()) return Finding::consistent;
  if (witness.signature != signature(witness)) return Finding::forged;
  const bool known = witness.commit <= newest && witness.commit_epoch == epoch_of(witness.commit);
  return known ? Finding::consistent : Finding::server_behind;
}

std::vector<protocol::EpochStart> Notary::epochs() const {
  std::vector<protocol::EpochStart> starts;
  for (const auto [id, after] : store_.epochs()) {
    if (!starts.empty() && starts.back().after == after) starts.pop_back();
    starts.push_back({id, after});
  }
  return starts;
}

// Zero for the empty state, which no epoch made.
std::uint64_t Notary::epoch_of(CommitNumber commit) const {
  const std::vector<Epoch>& epochs = store_.epochs();
  const auto later = std::ranges::lower_bound(epochs, commit, {}, &Epoch::after);
  return later == epochs.begin() ? 0 : std::prev(later)->id;
}

std::uint64_t Notary::signature(const protocol::Witness& witness) const {
  const std::array statement{witness.history, witness.commit_epoch, witness.commit};
  std::array<std::uint64_t, 2> digest{};
  std::size_t size = 0;
  check(EVP_MAC_init(mac_.get(), nullptr, 0, nullptr) == 1 &&
            EVP_MAC_update(mac_.get(), reinterpret_cast<const unsigned char*>(statement.data()),
                           sizeof statement) == 1 &&
            EVP_MAC_final(mac_.get(), reinterpret_cast<unsigned char*>(digest.data()), &size,
                          sizeof digest) == 1,
        "SipHash signs");
  return digest[0];
}

}  // namespace strake::core
