#include "core/turns.hpp"

#include "base/probe.hpp"

namespace strake::core {

ObjectSet to_lock_for_writing(const Exchange& exchange, Transaction& transaction,
                              const protocol::PageRequest& request, bool for_update) {
  const auto& [core, session, requester, now] = exchange;
  if (for_update) return request.objects;
  // An update within another must not come to wait for it, and housekeeping locks what it needs.
  if (!core.contested.has_any(request.page) || request.objects.is_all() || transaction.yields ||
      !transaction.outer.empty()) {
    return {};
  }
  for_each_id(request.page, core.contested.among(request.page, request.objects), [&](ObjectId id) {
    if (std::ranges::count(transaction.contested, id) == 0) transaction.contested.push_back(id);
  });
  ObjectSet turns = core.contested.turns_for(session.id, request.page, request.objects,
                                             transaction.retries > 0, now);
  if (turns.empty()) return turns;
  probe<"turn taken at a contested object">();
  transaction.guessed_writes[request.page].add(turns);
  return turns;
}

void queue_rerun(Parts& core, Transaction& transaction, ObjectId last_loss, Time now) {
  if (last_loss == ObjectId{} || transaction.yields) return;
  probe<"rerun queued">();
  // If its session has too many locks, it runs without queueing.
  std::ignore = core.transactions.add_step(
      transaction, {.wanted = {{Granule::near(last_loss), Lock::of(Mode::x)}}}, now);
}

void reserve(const Exchange& exchange, Transaction& transaction,
             std::vector<protocol::Reserved> reserved) {
  if (reserved.empty() || transaction.yields) return;
  require(reserved.size() <= limits::reserved_ranges, "it reserves too many pages");
  require_distinct(reserved, &protocol::Reserved::page);
  Transaction::Step step;
  step.wanted.reserve(reserved.size());
  for (auto& [page, read, written] : reserved) {
    require(!read.empty() && read.contains(written), "it reserves what it does not read");
    Lock lock = Lock::reading(std::move(read));
    // An X lock that could never be used must not overrule a claim's holder.
    if (!exchange.core.claims.obstacle(transaction.session, page, written))
      lock.write.objects = std::move(written);
    if (!lock.write.empty()) transaction.guessed_writes[page] = lock.write.objects;
    step.wanted.push_back({Granule::of(page), std::move(lock)});
  }
  transaction.reserved =
      exchange.core.transactions.add_step(transaction, std::move(step), exchange.now);
}

void give_up_unused_writes(Parts& core, Transaction& transaction) {
  if (transaction.guessed_writes.empty()) return;
  auto unused = std::exchange(transaction.guessed_writes, {});
  transaction.for_each_page([&](const PageRedo& redo) {
    if (ObjectSet* objects = find_in(unused, redo.page))
      *objects = objects->without(redo.changed());
  });
  for (const auto& [page, objects] : unused) {
    if (core.transactions.locks().holds(transaction, Granule::of(page)))
      core.transactions.locks().demote(transaction, page, objects);
  }
  core.transactions.search_again(transaction);
}

void learn_from_end(Parts& core, const Transaction& transaction, Time now) {
  if (core.contested.empty()) return;
  const SessionId session = transaction.session;
  std::vector<ObjectId> only_read = transaction.contested;
  transaction.for_each_page([&](const PageRedo& redo) {
    if (!core.contested.has_any(redo.page)) return;
    const ObjectSet written = core.contested.among(redo.page, redo.objects);
    if (written.empty()) return;
    core.contested.note_writes(session, redo.page, written, transaction.retries > 0, now);
    for_each_id(redo.page,
                core.contested.turns_for(session, redo.page, written, /*is_rerun=*/false, now),
                [&](ObjectId id) { transaction.owner.mailbox().post_contested(id); });
    for_each_id(redo.page, written, [&](ObjectId id) { std::erase(only_read, id); });
  });
  for (const ObjectId id : only_read) core.contested.note_mere_read(session, id);
  core.contested.forget_calm(now);
}

}  // namespace strake::core
