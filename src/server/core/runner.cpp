#include "core/runner.hpp"

namespace strake::core {

void answer_locked(Parts& core, const Transaction& transaction, MessageNumber request,
                   protocol::Fetch&& fetch, std::vector<PageId> denied, Duration waited) {
  core.fetch_locks.add(waited);
  core.sessions.reply_with({transaction.session, request},
                           coherence::Gathering{std::move(fetch), core.visible.pin(),
                                                transaction.owner.rights, std::move(denied)});
}

void answer_with_pages(Parts& core, Requester requester, FileId file, CommitNumber state) {
  PageListing listing = core.occupancy.listing(file, core.publisher.witness().commit);
  if (listing.stretches.size() == 1)
    return core.sessions.reply(requester, listing.list(core.store, state));
  const std::size_t weight = std::span(listing.stretches).size_bytes();
  core.sessions.reply_with(
      requester,
      [listing = std::move(listing), state](Store& store, HostServices* /*unused*/) {
        return listing.list(store, state);
      },
      weight);
}

void run_transaction(Parts& core, Transaction& transaction, Time now) {
  while (!transaction.steps.empty()) {
    core.waits.stand_aside_if_doomed(transaction, now);
    const Transactions::Progress progress = core.transactions.acquire(transaction, now);
    if (progress == Transactions::Progress::blocked) core.waits.review(transaction, now);
    if (progress != Transactions::Progress::granted) return;
    const Duration waited = transaction.timeline.enter(Timeline::Stage::none, now);
    Transaction::Step step = std::move(transaction.steps.front());
    transaction.steps.pop_front();
    if (auto* fetch = std::get_if<protocol::Fetch>(&step.then)) {
      answer_locked(core, transaction, step.request, std::move(*fetch), std::move(step.denied),
                    waited);
    } else if (const auto* list = std::get_if<protocol::ListPages>(&step.then)) {
      answer_with_pages(core, {transaction.session, step.request}, list->file,
                        core.publisher.witness().commit);
    }
  }
  using Phase = Transaction::Phase;
  if (transaction.phase == Phase::committing || transaction.phase == Phase::certifying) {
    core.committer.certify(transaction, now);
  }
}

void run_transactions(Parts& core, Time now) {
  while (Transaction* transaction = core.transactions.next_runnable(now)) {
    run_transaction(core, *transaction, now);
  }
}

}  // namespace strake::core
