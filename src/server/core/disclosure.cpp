#include "core/disclosure.hpp"

#include "core/turns.hpp"

namespace strake::core {
namespace {

using protocol::PageObjects;

void end(Parts& core, Session& session, Key key, Time now) {
  session.mailbox().close_view(key);  // It may just have been overruled.
  core.claims.release({session.id, key});
  core.watches.remove(session.id, key);
  Transaction* const* found = find_in(session.transactions, key);
  if (found != nullptr && (*found)->phase == Transaction::Phase::running) {
    learn_from_end(core, **found, now);
    core.transactions.withdraw(**found, Exchange::lost());
  }
}

void lock_writes(const Exchange& exchange, Transaction& transaction,
                 std::span<PageObjects> written) {
  Parts& core = exchange.core;
  if (written.empty()) return;
  if (!exchange.may_write()) return core.transactions.abort(transaction, read_only_account());
  Transaction::Step step;
  for (auto& [page, objects] : written) {
    if (const auto claimed = core.guard.obstacle(exchange.session, page, objects)) {
      return core.transactions.abort(transaction, *claimed);
    }
    if (objects.empty()) continue;
    step.wanted.push_back({Granule::of(page), Lock::writing(std::move(objects))});
  }
  core.transactions.add_step(transaction, std::move(step));
}

}  // namespace

std::vector<PageObjects> take_in_disclosure(const Exchange& exchange,
                                            protocol::ClientMessage& message) {
  const auto& [core, session, asker, now] = exchange;
  protocol::Disclosure& disclosure = message.disclosure;
  Adoptions::on_answer(session, message.seen);
  require(session.adoptions.size() <= core.settings.locked_ranges, "it does not read its notices");
  for (const Key key : disclosure.ended) end(core, session, key, now);
  for (protocol::Begin& begin : disclosure.begun) {
    exchange.require_new(begin.key);
    require(begin.label.size() <= limits::label, "a label is too long");
    require(begin.enclosing.size() <= limits::open_transactions, "updates are nested too deeply");
    const ObjectId last_loss = exchange.may_write() ? begin.last_loss : ObjectId{};
    queue_rerun(core, core.transactions.begin(session, std::move(begin), now), last_loss);
  }
  const auto* commit = std::get_if<protocol::Commit>(&message.request);
  std::vector<PageObjects> last_reads;
  for (protocol::Progress& progress : disclosure.progress) {
    Transaction* transaction = exchange.running(progress.key);
    if (transaction == nullptr) continue;  // C6: one that has lost takes no more locks.
    require(std::ranges::adjacent_find(progress.read, std::greater_equal{}, &PageObjects::page) ==
                progress.read.end(),
            "its reads are out of order");
    if (!core.transactions.verify_reads(*transaction, progress.read)) continue;
    if (!core.adoptions.adopt(*transaction, progress.adopted)) continue;
    if (commit != nullptr && commit->key == progress.key && transaction->parts.empty()) {
      last_reads = std::move(progress.read);
    } else if (core.transactions.lock_reads(*transaction, progress.read, now)) {
      lock_writes(exchange, *transaction, progress.written);
    }
  }
  return last_reads;
}

}  // namespace strake::core
