#include "core/transactions.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "base/probe.hpp"

namespace strake::core {
namespace {

using Phase = Transaction::Phase;

Transaction& owner(const Blocker& blocker) { return static_cast<Transaction&>(*blocker.locker); }

std::string describe(ObjectId object) {
  return object == ObjectId{} ? "a whole file" : fmt::format("object {}", fmt::underlying(object));
}

}  // namespace

Transaction& Transactions::begin(Session& session, protocol::Begin begin, Time now) {
  auto& transaction = transactions_[++last_id_];
  transaction = std::make_unique<Transaction>(last_id_);
  transaction->session = session.id;
  transaction->key = begin.key;
  transaction->label = std::move(begin.label);
  transaction->born = now - std::clamp<Duration>(begin.age, 0s, 24h);
  transaction->retries = begin.retries;
  transaction->yields = begin.yields;
  session.transactions[begin.key] = transaction.get();
  return *transaction;
}

Transaction* Transactions::find(std::uint64_t id) const {
  const auto* found = find_in(transactions_, id);
  return found != nullptr ? found->get() : nullptr;
}

bool Transactions::verify_reads(Transaction& transaction,
                                std::span<const protocol::PageObjects> reads,
                                CommitNumber horizon) {
  std::optional<ObjectId> lost = caches_.overwritten(reads, horizon);
  for (const auto& [page, objects] : reads) {
    if (!lost) lost = locks_.overwritten(transaction, page, objects);
  }
  if (!lost) return true;
  probe<"retained read overwritten">();
  abort(transaction,
        {Cause::conflict,
         fmt::format("{} changed after this transaction read it; run it again", describe(*lost)),
         *lost});
  return false;
}

bool Transactions::lock_reads(Transaction& transaction, std::span<protocol::PageObjects> reads,
                              Time now) {
  for (protocol::PageObjects& read : reads) {
    const Granule page = Granule::of(read.page);
    const Lock lock = Lock::reading(std::move(read.objects));
    if (covered_from_above(transaction, page, lock)) continue;
    if (!charge(transaction, lock)) return false;
    for (const Granule parent : above(page))
      locks_.impose(transaction, parent, lock.intention(), now);
    locks_.impose(transaction, page, lock, now);
    escalate(transaction, page);
  }
  if (transaction.waiting() && !reads.empty()) {  // C14: others may now wait for a waiter.
    transaction.search_for_deadlock = true;
    wake(transaction.id());
  }
  return true;
}

void Transactions::add_step(Transaction& transaction, Transaction::Step step) {
  transaction.steps.push_back(std::move(step));
  wake(transaction.id());
}

bool Transactions::acquire(Transaction& transaction, Time now) {
  Transaction::Step& step = transaction.steps.front();
  for (; step.granted < step.wanted.size(); ++step.granted) {
    const Transaction::Wanted& wanted = step.wanted[step.granted];
    if (!transaction.waiting()) {
      if (covered_from_above(transaction, wanted.granule, wanted.lock)) continue;
      if (!charge(transaction, wanted.lock)) return false;
    }
    if (!acquire_one(transaction, wanted, now)) {
      review(transaction, now);
      return false;
    }
    if (wanted.lock.write.empty()) escalate(transaction, wanted.granule);
  }
  return true;
}

bool Transactions::acquire_one(Transaction& transaction, const Transaction::Wanted& wanted,
                               Time now) {
  const auto take = [&](Granule granule, const Lock& lock) {
    const bool was_waiting = transaction.waiting();
    if (locks_.acquire(transaction, granule, lock, now)) return true;
    if (!was_waiting) {
      transaction.waiting_since = now;
      transaction.search_for_deadlock = true;
    }
    return false;
  };
  if (!transaction.awaits(wanted.granule)) {
    for (const Granule parent : above(wanted.granule)) {
      if (!take(parent, wanted.lock.intention())) return false;
    }
  }
  return take(wanted.granule, wanted.lock);
}

bool Transactions::outwait(Transaction& transaction, Time now) {
  if (!LockTable::blocked(transaction)) return true;
  review(transaction, now);
  return false;
}

SmallVector<Granule, 2> Transactions::above(Granule granule) const {
  if (granule.level == Level::database) return {};
  if (granule.level == Level::file || !space_.exists(extent_of(granule.id))) return {Granule{}};
  return {Granule{}, Granule::of(space_[extent_of(granule.id)].file)};
}

bool Transactions::covered_from_above(const Transaction& transaction, Granule granule,
                                      const Lock& lock) const {
  return lock.write.empty() && std::ranges::any_of(above(granule), [&](Granule parent) {
           const Lock* held = transaction.lock_on(parent);
           return held != nullptr && held->read.objects.is_all();
         });
}

bool Transactions::charge(Transaction& transaction, const Lock& lock) {
  constexpr std::size_t overhead = 4;
  const std::size_t ranges =
      overhead + lock.read.objects.ranges().size() + lock.write.objects.ranges().size();
  transaction.locked_ranges += ranges;
  auto& locked = sessions_.find(transaction.session)->locked_ranges;
  locked += ranges;
  if (locked <= settings_.locked_ranges) return true;
  abort(transaction,
        {Cause::limit_exceeded,
         "this connection's transactions hold too many locks; use smaller ones, or a view"});
  return false;
}

void Transactions::escalate(Transaction& transaction, Granule page) {
  if (transaction.lock_count() < settings_.locks_before_files || page.level != Level::page ||
      transaction.phase != Phase::running) {
    return;
  }
  const auto parents = above(page);
  const Granule wider =
      transaction.lock_count() < settings_.locks_before_database ? parents.back() : parents.front();
  // Every name and index is in this file, so a few lookups must not lock it.
  if (wider == Granule::of(tree_file) &&
      ++transaction.late_tree_reads < settings_.locks_before_files) {
    return;
  }
  const bool asked = std::ranges::any_of(transaction.steps, [&](const Transaction::Step& step) {
    return step.wanted.size() == 1 && step.wanted[0].granule == wider;
  });
  if (asked) return;
  probe<"locks escalated">();
  add_step(transaction, {.wanted = {{wider, Lock::of(Mode::s)}}});
}

void Transactions::review(Transaction& waiter, Time now) {
  Time next = never;
  for (const Blocker& blocker : LockTable::watch(waiter)) {
    Transaction& holder = owner(blocker);
    if (holder.phase != Phase::running) continue;
    if (holder.session == waiter.session && std::ranges::count(waiter.outer, holder.key) > 0) {
      return abort(waiter, {Cause::misuse,
                            fmt::format("this update needs {}, which an update that encloses it "
                                        "holds; do the work in that one's transaction, or after it",
                                        describe(blocker.object)),
                            blocker.object});
    }
    const Time spent = *blocker.held_since + patience(holder);
    if (spent <= now && waiter.yields) {
      return abort(waiter, {Cause::conflict, "it gave way to another transaction", blocker.object});
    }
    if (spent <= now) return overrule(holder, waiter, blocker.object, now);  // Wakes the waiter.
    next = std::min(next, spent);
  }
  if (next != never) {
    reviews_[waiter.id()] = next;
    next_review_ = std::min(next_review_, next);
  }
  if (!waiter.search_for_deadlock) return;
  const std::vector<Blocker> cycle = LockTable::find_deadlock(waiter);
  waiter.search_for_deadlock = !cycle.empty();  // It may be in another.
  if (!cycle.empty()) break_deadlock(waiter, cycle);
}

void Transactions::break_deadlock(Transaction& waiter, const std::vector<Blocker>& cycle) {
  const Blocker& youngest = *std::ranges::max_element(cycle, {}, [](const Blocker& member) {
    return std::tuple(owner(member).yields, owner(member).born, member.locker->id());
  });
  ++deadlocks_;
  probe<"deadlock">();
  wake(waiter.id());
  abort(owner(youngest), {Cause::conflict,
                          fmt::format("deadlocked with an older transaction over {}; run it again",
                                      describe(youngest.object)),
                          youngest.object});
}

void Transactions::overrule(Transaction& holder, const Transaction& waiter, ObjectId object,
                            Time now) {
  ++overrulings_;
  const Failure failure{
      Cause::conflict,
      fmt::format("{} needed {}, which this transaction had held for too long; run it again, or "
                  "claim the object first",
                  describe(*sessions_.find(waiter.session), waiter.label), describe(object)),
      object};
  wake(waiter.id());
  const Lock* database = holder.lock_on({});
  if (database != nullptr && !database->write.empty()) {
    probe<"writer overruled">();
    return abort(holder, failure);
  }
  // C11: all that it has read is still current, so it can read on in this state.
  probe<"reader overruled">();
  sessions_.find(holder.session)->readers[holder.key] = {caches_.visible(), now};
  lose(holder, failure, caches_.visible().commit());
}

Duration Transactions::patience(const Transaction& holder) const {
  return std::min(settings_.first_patience * (1 << std::min(holder.retries, 20U)),
                  settings_.longest_patience);
}

void Transactions::abort(Transaction& transaction, const Failure& failure) {
  lose(transaction, failure, std::nullopt);
}

void Transactions::lose(Transaction& transaction, const Failure& failure,
                        std::optional<CommitNumber> snapshot) {
  Session& session = *sessions_.find(transaction.session);
  session.notices.losses.push_back({transaction.key, failure, snapshot});
  sessions_.hurry(session);
  withdraw(transaction, failure);
}

void Transactions::withdraw(Transaction& transaction, const Failure& failure) {
  check(transaction.phase != Phase::logged, "C11: a transaction in the log cannot lose");
  const Session& session = *sessions_.find(transaction.session);
  for (const Transaction::Step& step : transaction.steps) {
    if (step.request != 0) sessions_.reply({session.id, step.request}, failure);
  }
  if (transaction.commit_request != 0)
    sessions_.reply({session.id, transaction.commit_request}, failure);
  if (transaction.phase == Phase::certifying) {
    transaction.for_each_page([&](const PageRedo& redo) { callbacks_.finish(redo.page); });
  }
  end(transaction);
}

void Transactions::end(Transaction& transaction) {
  locks_.release(transaction);
  redo_bytes_ -= transaction.redo_bytes;
  if (Session* session = sessions_.find(transaction.session)) {
    session->locked_ranges -= transaction.locked_ranges;
    session->transactions.erase(transaction.key);
  }
  transactions_.erase(transaction.id());
}

void Transactions::add_part(Transaction& transaction, Redo part) {
  transaction.redo_bytes += part.size();
  redo_bytes_ += part.size();
  transaction.parts.push_back(std::move(part));
}

void Transactions::wake(std::uint64_t id) {
  Transaction* transaction = find(id);
  if (transaction != nullptr && !std::exchange(transaction->runnable, true))
    runnable_.push_back(id);
}

Transaction* Transactions::next_runnable() {
  for (const std::uint64_t id : locks_.take_woken()) wake(id);
  for (const std::uint64_t id : callbacks_.take_woken()) wake(id);
  Transaction* next = nullptr;
  for (; next == nullptr && !runnable_.empty(); runnable_.pop_front())
    next = find(runnable_.front());
  if (next != nullptr) next->runnable = false;
  return next;
}

void Transactions::on_timer(Time now) {
  if (now < next_review_) return;
  next_review_ = never;
  std::erase_if(reviews_, [&](const auto& review) {
    const auto [id, when] = review;
    if (when <= now) wake(id);
    if (when > now) next_review_ = std::min(next_review_, when);
    return when <= now;
  });
}

}  // namespace strake::core
