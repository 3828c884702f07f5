#include "core/runner.hpp"

namespace strake::core {

void run_transaction(Parts& core, Transaction& transaction, Time now) {
  while (!transaction.steps.empty()) {
    if (!core.transactions.acquire(transaction, now)) return;
    const Transaction::Step step = std::move(transaction.steps.front());
    transaction.steps.pop_front();
    const Asker asker{transaction.session, step.request};
    if (const auto* fetch = std::get_if<protocol::Fetch>(&step.then)) {
      core.caches.serve(asker, *fetch, core.caches.visible(), now);
    } else if (const auto* list = std::get_if<protocol::ListPages>(&step.then)) {
      core.sessions.reply(asker, protocol::PageList{core.space.pages_of(list->file)});
    }
  }
  using Phase = Transaction::Phase;
  if (transaction.phase == Phase::committing || transaction.phase == Phase::certifying) {
    core.committer.certify(transaction, now);
  }
}

void run_transactions(Parts& core, Time now) {
  while (Transaction* transaction = core.transactions.next_runnable()) {
    run_transaction(core, *transaction, now);
  }
}

}  // namespace strake::core
