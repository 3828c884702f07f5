#include "core/turns.hpp"

#include "base/probe.hpp"

namespace strake::core {

ObjectSet to_lock_for_writing(const Exchange& exchange, Transaction& transaction,
                              const protocol::PageRequest& request, bool for_update) {
  const auto& [core, session, asker, now] = exchange;
  if (for_update) {
    // A rerun locks for update what it wrote and lost.
    if (transaction.retries > 0)
      core.contested.note_loss(session.id, request.page, request.objects, now);
    return request.objects;
  }
  // An update within another must not come to wait for it, and housekeeping locks what it needs.
  if (core.contested.empty() || request.objects.is_all() || transaction.yields ||
      !transaction.outer.empty()) {
    return {};
  }
  for_each_id(request.page, core.contested.among(request.page, request.objects), [&](ObjectId id) {
    if (std::ranges::count(transaction.contested, id) == 0) transaction.contested.push_back(id);
  });
  ObjectSet turns = core.contested.turns_for(session.id, request.page, request.objects, now);
  if (!turns.empty()) probe<"turn taken at a contested object">();
  return turns;
}

void queue_rerun(Parts& core, Transaction& transaction, ObjectId last_loss) {
  if (last_loss == ObjectId{} || transaction.yields) return;
  probe<"rerun queued">();
  // If its session has too many locks, it runs without queueing.
  std::ignore = core.transactions.add_step(
      transaction, {.wanted = {{Granule::near(last_loss), Lock::of(Mode::x)}}});
}

void learn_from_end(Parts& core, const Transaction& transaction, Time now) {
  if (core.contested.empty()) return;
  const SessionId session = transaction.session;
  std::vector<ObjectId> only_read = transaction.contested;
  transaction.for_each_page([&](const PageRedo& redo) {
    const ObjectSet written = core.contested.among(redo.page, redo.objects);
    if (written.empty()) return;
    core.contested.note_writes(session, redo.page, written, now);
    for_each_id(redo.page, core.contested.turns_for(session, redo.page, written, now),
                [&](ObjectId id) { core.sessions.find(session)->mailbox().post_contested(id); });
    for_each_id(redo.page, written, [&](ObjectId id) { std::erase(only_read, id); });
  });
  for (const ObjectId id : only_read) core.contested.note_mere_read(session, id);
  core.contested.forget_calm(now);
}

}  // namespace strake::core
