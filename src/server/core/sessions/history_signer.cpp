#include "core/sessions/history_signer.hpp"

#include <array>
#include <bit>

#include "net/crypto.hpp"

namespace strake::core {

protocol::Witness HistorySigner::attest(CommitNumber commit) const {
  protocol::Witness witness{store_.history(), store_.epochs().back().id, commit,
                            epoch_of(commit, store_.epochs())};
  witness.signature = signature(witness);
  return witness;
}

HistorySigner::Finding HistorySigner::judge(const protocol::Witness& witness,
                                            CommitNumber visible) const {
  if (witness.history != store_.history()) return Finding::consistent;
  if (witness.signature != signature(witness)) return Finding::forged;
  const bool same_maker = witness.commit_epoch == epoch_of(witness.commit, store_.epochs());
  return witness.commit <= visible && same_maker ? Finding::consistent : Finding::server_behind;
}

std::uint64_t HistorySigner::signature(const protocol::Witness& witness) const {
  const std::array statement{witness.history, witness.commit_epoch, witness.commit};
  const auto code =
      net::authenticate(key_, {reinterpret_cast<const char*>(statement.data()), sizeof statement});
  return std::bit_cast<std::array<std::uint64_t, 4>>(code)[0];
}

}  // namespace strake::core
