#include "core/disclosure.hpp"

#include "core/rights/screen.hpp"
#include "core/turns.hpp"

namespace strake::core {
namespace {

using protocol::PageObjects;

void start(const Exchange& exchange, protocol::Begin& begin, bool enclosed) {
  const auto& [core, session, requester, now] = exchange;
  exchange.require_new(begin.key);
  require(begin.label.size() <= limits::label, "a label is too long");
  if (session.rights) screen_begin(*session.rights, begin);
  Transaction& transaction = core.transactions.begin(session, begin, now);
  if (begin.lost_over) core.reruns.note(describe(session, begin.label), *begin.lost_over, now);
  if (!exchange.may_write()) return;
  if (begin.last_loss != ObjectId{}) core.contested.note_loss(session.id, begin.last_loss, now);
  // An update within another must not come to wait for it.
  if (enclosed) return;
  require(begin.expected.size() <= limits::expected_pages, "it expects to read too many pages");
  require_distinct(begin.expected, &PageObjects::page);
  for (const PageObjects& read : begin.expected)
    require(read.objects.ranges().size() <= limits::expected_ranges, "it expects too many reads");
  if (!begin.expected.empty())
    core.transactions.expect(transaction, std::move(begin.expected), now);
  if (begin.queues) queue_rerun(core, transaction, begin.last_loss, now);
  reserve(exchange, transaction, std::move(begin.reserved));
}

void end(const Exchange& exchange, Key key, MessageNumber seen) {
  const auto& [core, session, requester, now] = exchange;
  session.mailbox().close_view(key);  // It may just have been overruled.
  core.claims.release({session.id, key});
  core.watches.remove(session.id, key);
  Transaction* const* found = find_in(session.transactions, key);
  if (found != nullptr && (*found)->phase == Transaction::Phase::running) {
    learn_from_end(core, **found, now);
    core.waits.abandon(**found, Exchange::lost(), seen, now);
  }
}

void lock_writes(const Exchange& exchange, Transaction& transaction,
                 std::span<PageObjects> written) {
  Parts& core = exchange.core;
  if (written.empty()) return;
  if (!exchange.may_write()) return core.transactions.abort(transaction, read_only_account());
  Wishes wishes;
  for (const auto& [page, objects] : written) {
    if (const auto claimed = core.claims.obstacle(transaction.session, page, objects)) {
      return core.transactions.abort(transaction, *claimed);
    }
    if (!objects.empty()) wishes.all.push_back({.page = page, .write = &objects});
  }
  transaction.wrote = true;
  // If they are too many, its commit will ask for them again, and can be refused.
  std::ignore = core.transactions.lock(transaction, wishes, exchange.now);
}

}  // namespace

std::vector<PageObjects> take_in_disclosure(const Exchange& exchange,
                                            protocol::ClientMessage& message) {
  const auto& [core, session, requester, now] = exchange;
  protocol::Disclosure& disclosure = message.disclosure;
  Adoptions::on_answer(session, message.seen);
  require(!core.adoptions.holds_up_others(session, now), "it does not read its notices");
  for (const Key key : disclosure.ended) end(exchange, key, message.seen);
  const auto* enclose = std::get_if<protocol::Enclose>(&message.request);
  for (protocol::Begin& begin : disclosure.begun) {
    start(exchange, begin, enclose != nullptr && enclose->key == begin.key);
  }
  const auto* commit = std::get_if<protocol::Commit>(&message.request);
  std::vector<PageObjects> last_reads;
  require_distinct(disclosure.progress, &protocol::Progress::key);
  for (protocol::Progress& progress : disclosure.progress) {
    for (const auto* parts : {&progress.read, &progress.written, &progress.adopted}) {
      require_distinct(*parts, &PageObjects::page);
    }
    require(std::ranges::is_sorted(progress.read, {}, &PageObjects::page),
            "its reads are out of order");
    Transaction* transaction = exchange.running(progress.key);
    if (transaction == nullptr) continue;  // C6: one that has lost takes no more locks.
    if (session.rights) screen_progress(*transaction, progress);
    if (!core.transactions.verify_reads(*transaction, progress.read)) continue;
    if (!core.adoptions.adopt(*transaction, progress.adopted, now)) continue;
    if (commit != nullptr && commit->key == progress.key && transaction->parts.empty()) {
      last_reads = std::move(progress.read);
    } else {
      core.transactions.lock_reads(*transaction, progress.read, now);
      const auto survives = [&](const protocol::Trade& trade) {
        return exchange.core.trades.trade(*transaction, trade, exchange.now);
      };
      if (std::ranges::all_of(progress.trades, survives))
        lock_writes(exchange, *transaction, progress.written);
    }
  }
  return last_reads;
}

}  // namespace strake::core
