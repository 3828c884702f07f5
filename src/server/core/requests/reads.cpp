#include <algorithm>
#include <forward_list>

#include "core/requests/requests.hpp"
#include "core/rights/screen.hpp"
#include "core/runner.hpp"
#include "core/turns.hpp"

namespace strake::core {
namespace {

void add_step(const Exchange& exchange, Transaction& transaction, Transaction::Step step) {
  const auto& [core, session, requester, now] = exchange;
  if (!core.transactions.add_step(transaction, std::move(step), now))
    exchange.reply(too_many_locks());
}

bool locks_keys(const Transaction& transaction, const protocol::Fetch& fetch) {
  if (!fetch.aims_at_leaf()) return false;
  const protocol::Descent& descent = fetch.descent.value();
  const auto& rights = transaction.owner.rights;
  return descent.locks_keys.value == true && (!rights || rights->allow(Right::read, descent.from));
}

// The wish points into `sets`.
void add_writes(const Exchange& exchange, Transaction& transaction, protocol::PageRequest& request,
                bool for_update, Wish& wish, std::forward_list<ObjectSet>& sets) {
  const auto& [core, session, requester, now] = exchange;
  ObjectSet writes = to_lock_for_writing(exchange, transaction, request, for_update);
  // An X lock that could never be used must not overrule a claim's holder.
  if (!writes.empty() && !core.claims.obstacle(session.id, request.page, writes)) {
    wish.write = &sets.emplace_front(std::move(writes));
  }
  // The next in the queue would spend a round trip of its turn on the callback.
  const ObjectSet* turns = transaction.reserved ? wish.read : wish.write;
  if (turns != nullptr && !core.contested.among(request.page, *turns).empty()) {
    request.keep = std::min(request.keep, protocol::Keep::tracked);
  }
}

}  // namespace

void answer(const Exchange& exchange, protocol::Fetch& fetch) {
  const auto& [core, session, requester, now] = exchange;
  if (auto view = session.mailbox().find_view(fetch.key))
    return core.sessions.reply_with(requester, std::move(*view).gathering_for(std::move(fetch)));
  Transaction* transaction = exchange.running_or_reply(fetch.key);
  if (transaction == nullptr) return;
  if (transaction->lock_count() > 0) {
    const Duration travel = std::min(session.round_trip, core.settings.longest_patience);
    transaction->wait.delays.add(now - travel, travel, core.settings.longest_patience);
  }
  std::vector<PageId> denied;
  if (session.rights) denied = screen_fetch(*transaction, fetch);
  const bool spares_headers = locks_keys(*transaction, fetch);
  if (spares_headers && !core.trades.lock_keys(*transaction, fetch.descent.value(), now)) {
    return exchange.reply(Exchange::lost());
  }
  Wishes wishes;
  std::forward_list<ObjectSet> sets;
  for (protocol::PageRequest& request : fetch.pages) {
    if (request.objects.empty()) continue;
    Wish& wish = wishes.all.emplace_back(Wish{.page = request.page, .read = &request.objects});
    if (spares_headers && !core.trades.needs_header(request.page)) {
      wish.read = &sets.emplace_front(request.objects.without(ObjectSet(tree::header_serial)));
      if (wish.read->empty()) wishes.all.pop_back();
      continue;
    }
    if ((fetch.for_update || core.contested.has_any(request.page)) &&
        exchange.may_write(request.page)) {
      add_writes(exchange, *transaction, request, fetch.for_update, wish, sets);
    }
  }
  if (core.transactions.lock_at_once(*transaction, wishes, now))
    return answer_locked(core, *transaction, requester.request, std::move(fetch), std::move(denied),
                         {});
  Transaction::Step step = Transaction::Step::taking(wishes);
  step.request = requester.request;
  step.then = std::move(fetch);
  step.denied = std::move(denied);
  add_step(exchange, *transaction, std::move(step));
}

void answer(const Exchange& exchange, const protocol::ListPages& list) {
  const auto& [core, session, requester, now] = exchange;
  if (!core.space.exists(list.file)) return exchange.reply(Exchange::no_such(list.file));
  if (const auto snapshot = session.mailbox().view(list.key)) {
    return answer_with_pages(core, requester, list.file, snapshot->commit());
  }
  if (Transaction* transaction = exchange.running_or_reply(list.key)) {
    add_step(exchange, *transaction,
             {.wanted = {{Granule::of(list.file), Lock::of(Mode::s)}},
              .request = requester.request,
              .then = list});
  }
}

}  // namespace strake::core
