#include "core/notary.hpp"

#include <algorithm>
#include <array>
#include <bit>

#include "net/crypto.hpp"

namespace strake::core {

namespace {

// A signature's low bits tell which epoch made the commit, and the rest authenticate the whole.
constexpr std::uint64_t maker_bits = (1U << 24) - 1;

}  // namespace

protocol::Witness Notary::attest(CommitNumber commit) const {
  protocol::Witness witness{store_.history(), store_.epochs().back().id, commit};
  witness.signature = signature(witness, maker_of(commit));
  return witness;
}

// The epoch that gave the witness proves nothing: a copy that only served reads has one too.
Notary::Finding Notary::judge(const protocol::Witness& witness, CommitNumber visible) const {
  if (witness.history != store_.history()) return Finding::consistent;
  const std::uint64_t maker = witness.signature & maker_bits;
  if (witness.signature != signature(witness, maker)) return Finding::forged;
  const bool same_maker = maker == maker_of(witness.commit);
  return witness.commit <= visible && same_maker ? Finding::consistent : Finding::server_behind;
}

std::uint64_t Notary::maker_of(CommitNumber commit) const {
  const std::vector<Epoch>& epochs = store_.epochs();
  const auto later = std::ranges::lower_bound(epochs, commit, {}, &Epoch::after);
  return later == epochs.begin() ? 0 : std::prev(later)->id & maker_bits;
}

std::uint64_t Notary::signature(const protocol::Witness& witness, std::uint64_t maker) const {
  return (mac(std::array{witness.history, witness.epoch, witness.commit, maker}) & ~maker_bits) |
         maker;
}

std::uint64_t Notary::mac(std::span<const std::uint64_t> statement) const {
  const auto code = net::authenticate(
      key_, {reinterpret_cast<const char*>(statement.data()), statement.size_bytes()});
  return std::bit_cast<std::array<std::uint64_t, 4>>(code)[0];
}

}  // namespace strake::core
