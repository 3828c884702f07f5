#include <algorithm>

#include "base/probe.hpp"
#include "core/requests/requests.hpp"
#include "model/sequence.hpp"

namespace strake::core {
namespace {

// To whoever asks. Another session's fence may outlast it, and so counts against its account.
bool charge_for_fence(const Exchange& exchange, Session& owner) {
  const auto& [core, session, requester, now] = exchange;
  if (&owner == &session) {
    ++session.own_fences;
    return true;
  }
  std::size_t& fences = core.fences[session.peer.account];
  if (fences >= core.settings.fences) return false;
  ++fences;
  ++owner.others_fences[session.peer.account];
  return true;
}

// S3: makes sure that an id of this epoch never enters the log, unless it already has.
std::optional<Failure> fence(const Exchange& exchange, const TransactionId& id) {
  const auto& [core, session, requester, now] = exchange;
  Session* owner = core.sessions.find(id.session);
  if (owner == nullptr || !owner->open ||
      owner->logged.contains(sequences::ordinal(id.session, id.sequence)))
    return std::nullopt;
  if (!owner->fenced.contains(id.sequence) && !charge_for_fence(exchange, *owner)) {
    return Failure{Cause::unavailable,
                   "this account has asked about too many unused ids of open sessions; ask "
                   "again when they have ended"};
  }
  probe<"transaction id fenced">();
  owner->fenced.insert(id.sequence);
  for (const auto& [key, transaction] : owner->transactions) {
    if (transaction->commit_id == id) {
      core.transactions.abort(*transaction, settled_as_aborted());
      break;
    }
  }
  return std::nullopt;
}

}  // namespace

void answer(const Exchange& exchange, const protocol::AskOutcome& ask) {
  const auto& [core, session, requester, now] = exchange;
  const TransactionId& id = ask.id;
  const std::vector<Epoch>& epochs = core.store.epochs();
  if (id.history != core.store.history() ||
      std::ranges::find(epochs, id.epoch, &Epoch::id) == epochs.end()) {
    return exchange.reply(
        Failure{Cause::history_discarded,
                "this server does not have the history of that transaction id: it is "
                "from another database, or from before a restore"});
  }
  const bool is_current = id.epoch == epochs.back().id;
  if (!core.store.may_have_issued(id) || (is_current && !core.sessions.ever_opened(id.session))) {
    return exchange.reply(Failure{
        Cause::misuse, "no such transaction id has been issued; check it for a typing error"});
  }
  if (is_current) {
    if (const auto failure = fence(exchange, id)) return exchange.reply(*failure);
  }
  const auto tell = [&verdicts = core.verdicts, to = requester, id] { verdicts.tell(to, id); };
  core.committer.when_forced(tell,
                             [&](const Transaction& writer) { return writer.commit_id == id; });
}

}  // namespace strake::core
