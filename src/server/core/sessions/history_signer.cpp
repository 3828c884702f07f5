#include "core/sessions/history_signer.hpp"

#include "core/sessions/proofs.hpp"

namespace strake::core {

protocol::Witness HistorySigner::attest(CommitNumber commit) const {
  protocol::Witness witness{store_.history(), store_.epochs().back().id, commit,
                            epoch_of(commit, store_.epochs())};
  witness.signature = signature_of(witness, settings_.signing_key);
  return witness;
}

std::optional<Currency> HistorySigner::judge(const protocol::Hello& hello,
                                             CommitNumber visible) const {
  const protocol::Witness& witness = hello.witness.value();
  // The rule looks at no other history's position, and this key did not sign one.
  if (witness.history == store_.history() &&
      witness.signature != signature_of(witness, settings_.signing_key)) {
    return std::nullopt;
  }
  const auto& epochs = store_.epochs();
  const Currency verdict = judge_copy(
      {.lineage = settings_.lineage,
       .history = store_.history(),
       .epochs = {epochs.begin(), epochs.end()},
       .commit = visible,
       .is_serving_quorum = settings_.is_serving_quorum && settings_.is_serving_quorum()},
      {hello.lineage.lineage, position_of(witness), hello.lineage.from_serving_quorum});
  if (verdict == Currency::replaced && !is_authentic(hello.lineage, settings_.tls_key)) {
    return std::nullopt;
  }
  return verdict;
}

}  // namespace strake::core
