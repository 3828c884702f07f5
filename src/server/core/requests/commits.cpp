#include <limits>

#include "core/requests/requests.hpp"
#include "core/runner.hpp"
#include "core/turns.hpp"

namespace strake::core {

void answer(const Exchange& exchange, protocol::Enclose& enclose) {
  require(enclose.outer.size() <= limits::enclosing_updates, "too many updates enclose one");
  if (Transaction* transaction = exchange.running(enclose.key)) {
    transaction->outer = std::move(enclose.outer);
  }
  exchange.reply(protocol::Done{});
}

void answer(const Exchange& exchange, protocol::CommitPart& leading) {
  const auto& [core, session, requester, now] = exchange;
  Transaction* transaction = exchange.running_or_reply(leading.key);
  if (transaction == nullptr) return;
  const std::size_t bytes = leading.part.size();
  if (!core.committer.add_part(*transaction, std::move(leading.part), now))
    return exchange.reply(Exchange::lost());
  core.admission.arrival.answer(*transaction, requester.request, bytes, now);
}

void answer(const Exchange& exchange, protocol::Commit& commit,
            std::span<protocol::PageObjects> last_reads, const Weigh& weigh) {
  const auto& [core, session, requester, now] = exchange;
  require(commit.sequence < std::numeric_limits<std::uint64_t>::max(),
          "a transaction id is out of range");
  Transaction* transaction = exchange.running_or_reply(commit.key);
  if (transaction == nullptr) return;
  if (commit.check_outs) {
    require_sound(*commit.check_outs, transaction->redo_bytes + commit.last_part.size() > 0);
  }
  if (commit.revision) {
    const auto& [revision, drops, expires_after] = *commit.revision;
    require(!expires_after || (*expires_after > 0s && *expires_after <= protocol::longest_expiry),
            "a revision's expiry is out of range");
    require(!commit.check_outs && transaction->redo_bytes + commit.last_part.size() == 0,
            "it changes both a revision and something else");
    require(!revision.name.empty() && revision.name.size() <= limits::revision_name &&
                (drops || revision.id != 0),
            "a revision's name or id is out of range");
  }
  const std::uint64_t id = transaction->id();
  core.admission.arrival.release(*transaction, now);
  if (!core.committer.commit(*transaction, requester.request, std::move(commit), now)) return;
  if (!core.adoptions.vet(session, *transaction)) return;
  learn_from_end(core, *transaction, now);
  give_up_unused_writes(core, *transaction);
  weigh(session, now);  // Once it is in the log, only its session's end could make room.
  transaction = core.transactions.find(id);
  if (transaction == nullptr) return;
  // Most commits enter the log at once, and so would release these S locks as they took them.
  run_transaction(core, *transaction, now);
  transaction = core.transactions.find(id);
  if (transaction != nullptr && transaction->phase != Transaction::Phase::logged) {
    core.transactions.lock_reads(*transaction, last_reads, now);
    if (!transaction->expected.empty()) core.transactions.stop_expecting(*transaction, now);
  }
}

}  // namespace strake::core
