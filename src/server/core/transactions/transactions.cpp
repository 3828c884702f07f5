#include "core/transactions/transactions.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "base/probe.hpp"
#include "base/steps.hpp"

namespace strake::core {
namespace {

using Phase = Transaction::Phase;

// After more, a request that begins again takes first the lock that it is waiting for.
constexpr unsigned restarts_in_order = 8;

std::size_t weight_of(const protocol::PageRequest& request) {
  const std::size_t known = request.base ? request.base->known.ranges().size() : 0;
  return sizeof request + (request.objects.ranges().size() + known) * sizeof(ObjectSet::Range);
}

// Of the request, beyond its locks.
std::size_t weight_of(const Transaction::Step& step) {
  const auto* fetch = std::get_if<protocol::Fetch>(&step.then);
  if (fetch == nullptr) return 0;
  std::size_t bytes =
      fetch->siblings.size() * sizeof(ObjectId) + fetch->leads.size() * sizeof(protocol::Lead);
  for (const protocol::PageRequest& request : fetch->pages) bytes += weight_of(request);
  for (const protocol::PageRequest& request : fetch->upkeep) bytes += weight_of(request);
  for (const protocol::Seek& seek : fetch->seeks) bytes += sizeof seek + seek.key.size();
  if (fetch->descent) bytes += fetch->descent->key.size();
  return bytes;
}

}  // namespace

std::string describe(ObjectId object) {
  return object == ObjectId{} ? "a whole file" : fmt::format("object {}", fmt::underlying(object));
}

Transaction& Transactions::begin(Session& session, const protocol::Begin& begin, Time now) {
  auto& transaction = transactions_[++last_id_];
  transaction = std::make_unique<Transaction>(last_id_);
  transaction->session = session.id;
  transaction->key = begin.key;
  transaction->label = begin.label;
  transaction->began = now;
  transaction->born = now - std::clamp<Duration>(begin.age, 0s, 24h);
  transaction->retries = begin.retries;
  transaction->yields = begin.yields;
  session.round_trip = std::min({session.round_trip, std::max(begin.round_trip, Duration{}),
                                 session.mailbox().summary().round_trip});
  transaction->far = session.round_trip >= settings_.far;
  // A far client would be slow to answer a callback, so there is no need to wait for one.
  if (transaction->far && !session.slow_callback.recent(now))
    session.holder->distrust(0, now + settings_.longest_patience);
  if (!transaction->far && begin.retries <= quick_retries) transaction->set_quick();
  locks_.set_lenient(*transaction, transaction->far);
  session.transactions[begin.key] = transaction.get();
  return *transaction;
}

Transaction* Transactions::find(std::uint64_t id) const {
  const auto* found = find_in(transactions_, id);
  return found != nullptr ? found->get() : nullptr;
}

template <class Take>
bool Transactions::intend(Transaction& transaction, Granule granule, const Lock& lock,
                          Take take) const {
  const auto parents = above(granule);
  if (parents.empty()) return true;
  const Transaction::Intention intention{parents.back(), !lock.read.empty(), !lock.write.empty()};
  if (intention == transaction.intended) return true;
  const Lock needed = lock.intention();
  if (!std::ranges::all_of(parents, [&](Granule parent) { return take(parent, needed); }))
    return false;
  transaction.intended = intention;
  return true;
}

bool Transactions::verify_reads(Transaction& transaction,
                                std::span<const protocol::PageObjects> reads) {
  // Copies of a page that is only locked are not recalled, and reading them is right.
  const auto changes = [](const Locker& committer, PageId page) {
    const auto& pages = static_cast<const Transaction&>(committer).pages;
    return std::ranges::find(pages, page) != pages.end();
  };
  std::optional<ObjectId> lost = sessions_.find(transaction.session)->mailbox().overwritten(reads);
  for (const auto& [page, objects] : reads) {
    if (!lost) lost = locks_.overwritten(transaction, page, objects, changes);
    if (lost) break;
    lost = locks_.being_certified(transaction, page, objects, changes);
    // Its client may have a lock there that the writer must still wait for.
    if (lost && !callbacks_.all_answered(page)) lost.reset();
  }
  if (!lost) return true;
  probe<"cached read overwritten">();
  abort(transaction,
        {Cause::conflict,
         fmt::format("{} changed after this transaction read it; run it again", describe(*lost)),
         *lost});
  return false;
}

void Transactions::lock_reads(Transaction& transaction, std::span<protocol::PageObjects> reads,
                              Time now) {
  const std::size_t others =
      sessions_.find(transaction.session)->locked_ranges - transaction.runs();
  for (protocol::PageObjects& read : reads) {
    const Granule page = Granule::of(read.page);
    Lock lock = Lock::reading(std::move(read.objects));
    confirm(transaction, page, lock);
    if (lock.read.empty() || covered_from_above(transaction, page, lock)) continue;
    // It is too late to refuse these reads, but the whole page is only one run.
    if (others + transaction.runs() + lock.runs() > settings_.locked_ranges &&
        !locks_.overwritten(transaction, read.page, ObjectSet::all()) &&
        !locks_.being_certified(transaction, read.page, ObjectSet::all())) {
      lock = Lock::of(Mode::s);
    }
    intend(transaction, page, lock, [&](Granule parent, const Lock& intention) {
      locks_.impose(transaction, parent, intention, now);
      return true;
    });
    const std::size_t before = transaction.lock_count();
    locks_.impose(transaction, page, lock, now);
    escalate(transaction, page, transaction.lock_count() > before);
  }
  if (!reads.empty() && load_control_.release(transaction)) wake(transaction.id());
  // The locks that its step has taken may now stand for these reads.
  if (!reads.empty() && !transaction.steps.empty() && transaction.steps.front().granted > 0)
    transaction.steps.front().may_restart = false;
  if (transaction.waiting() && !reads.empty()) {  // C14: others may now wait for a waiter.
    transaction.search_for_deadlock = true;
    wake(transaction.id());
  }
  recount(transaction);
}

bool Transactions::add_step(Transaction& transaction, Transaction::Step step) {
  std::erase_if(step.wanted, [&](const Transaction::Wanted& wanted) {
    const Lock* held = transaction.lock_on(wanted.granule);
    if (held == nullptr || !held->covers(wanted.lock)) return false;
    // It has no intention on the file if it locked the page before that belonged to one.
    if (!wanted.lock.write.empty() && wanted.granule.level == Level::page) {
      const Lock* on_file = transaction.lock_on(above(wanted.granule).back());
      if (on_file == nullptr || !on_file->covers(wanted.lock.intention())) return false;
    }
    confirm(transaction, wanted.granule, wanted.lock);
    return true;
  });
  if (!fits(transaction, step)) return false;
  queue_step(transaction, std::move(step));
  recount(transaction);
  return true;
}

bool Transactions::fits(const Transaction& transaction, const Transaction::Step& step) const {
  const std::size_t before = sessions_.find(transaction.session)->locked_ranges;
  std::size_t after = before;
  for (const Transaction::Wanted& wanted : step.wanted) after += wanted.lock.runs();
  if (after <= settings_.locked_ranges) return true;
  after = before;  // They may join runs that it holds.
  for (auto [granule, lock, first] : step.wanted) {
    if (covered_from_above(transaction, granule, lock)) continue;
    const Lock* held = transaction.lock_on(granule);
    if (held != nullptr) lock.add(*held);
    after += lock.runs() - (held != nullptr ? held->runs() : 0);
  }
  return after <= std::max(before, settings_.locked_ranges);
}

// Locks that no request awaits share a step, so there are hardly more steps than requests.
void Transactions::queue_step(Transaction& transaction, Transaction::Step step) {
  transaction.pending.weight += weight_of(step);
  for (const Transaction::Wanted& wanted : step.wanted) {
    transaction.pending.runs += wanted.lock.runs();
    transaction.pending.weight += wanted.lock.weight();
  }
  auto& steps = transaction.steps;
  if (step.request == 0 && !steps.empty() && steps.back().request == 0 && !steps.back().expects) {
    std::ranges::move(step.wanted, std::back_inserter(steps.back().wanted));
  } else {
    steps.push_back(std::move(step));
  }
  if (transaction.phase == Phase::running) wake(transaction.id());
}

void Transactions::recount(Transaction& transaction) {
  Session& session = *sessions_.find(transaction.session);
  const Transaction::Load load{transaction.runs() + transaction.pending.runs,
                               transaction.weight() + transaction.pending.weight};
  session.locked_ranges += load.runs - transaction.counted.runs;
  session.lock_weight += load.weight - transaction.counted.weight;
  transaction.counted = load;
}

bool Transactions::acquire(Transaction& transaction, Time now) {
  if (load_control_.holds_back(transaction)) {
    transaction.timeline.enter(Timeline::Stage::locks, now);
    return false;
  }
  Transaction::Step& step = transaction.steps.front();
  const std::size_t enough = step.granted + settings_.steps_per_turn;
  if (step.granted == 0 && !transaction.waiting() && step.wanted.size() <= enough) {
    for (const Transaction::Wanted& wanted : step.wanted) locks_.warm(wanted.granule);
  }
  for (; step.granted < step.wanted.size(); ++step.granted) {
    if (step.granted == enough) {
      probe<"locking paused">();
      recount(transaction);
      wake_at(transaction.id(), now);
      return false;
    }
    ++steps_taken;
    Transaction::Wanted& wanted = step.wanted[step.granted];
    const bool covered =
        !transaction.waiting() && covered_from_above(transaction, wanted.granule, wanted.lock);
    wanted.first = transaction.lock_on(wanted.granule) == nullptr;
    if (!covered && !acquire_one(transaction, wanted, now)) {
      recount(transaction);
      review(transaction, now);
      return false;
    }
    if (!step.expects) confirm(transaction, wanted.granule, wanted.lock);
    transaction.pending.runs -= wanted.lock.runs();
    transaction.pending.weight -= wanted.lock.weight();
    if (!covered && wanted.lock.write.empty()) escalate(transaction, wanted.granule, wanted.first);
  }
  transaction.pending.weight -= weight_of(step);
  recount(transaction);
  return true;
}

bool Transactions::restart_step(Transaction& holder, std::optional<ObjectId> held, unsigned most,
                                Time now) {
  if (holder.phase != Phase::running || !holder.waiting()) return false;
  Transaction::Step& step = holder.steps.front();
  const auto taken = std::span(step.wanted).first(step.granted);
  const auto frees = [&](const Transaction::Wanted& wanted) {
    return wanted.first && *held != ObjectId{} && wanted.granule == Granule::of(page_of(*held));
  };
  if (!step.may_restart || step.restarts >= most ||
      taken.size() * (step.restarts + 1) > settings_.steps_per_turn ||
      (held && std::ranges::none_of(taken, frees))) {
    return false;
  }
  probe<"unanswered request gave up its locks">();
  // If it always went to the back, it might never reach the head of a long queue.
  const bool keeps_place = held && step.restarts >= restarts_in_order;
  ++step.restarts;
  step.granted = 0;
  if (!keeps_place) {
    note_wait(holder, now);
    locks_.stop_waiting(holder);
  }
  for (const auto& [granule, lock, first] : taken) {
    ++steps_taken;
    holder.pending.runs += lock.runs();
    holder.pending.weight += lock.weight();
    if (first && granule.level == Level::page && holder.lock_on(granule) != nullptr)
      locks_.revoke(holder, granule);
  }
  if (keeps_place) {
    const auto awaited = step.wanted.begin() + std::ssize(taken);
    std::rotate(step.wanted.begin(), awaited, awaited + 1);
    holder.overruled_at = never;
    holder.search_for_deadlock = true;
  }
  recount(holder);
  return true;
}

void Transactions::note_wait(Transaction& waiter, Time now) const {
  waiter.delays.add(waiter.waiting_since, now - waiter.waiting_since, settings_.longest_patience);
}

bool Transactions::acquire_one(Transaction& transaction, const Transaction::Wanted& wanted,
                               Time now) {
  const auto take = [&](Granule granule, const Lock& lock) {
    if (transaction.awaits(granule) && is_doomed(transaction, granule, now)) {
      transaction.stood_aside = true;
      note_wait(transaction, now);
      locks_.stop_waiting(transaction);
    }
    const bool was_waiting = transaction.waiting();
    if (locks_.acquire(transaction, granule, lock, now)) {
      if (was_waiting) {
        transaction.granted_in = sessions_.find(transaction.session)->mailbox().summary().sent + 1;
        transaction.granted_at = now;
        note_wait(transaction, now);
      }
      return true;
    }
    if (!was_waiting) {
      transaction.waiting_since = now;
      transaction.awaited = granule;
    }
    // A reader that is woken in vain may now wait for a relay that began after it came.
    transaction.search_for_deadlock |=
        !was_waiting || !lock.read.empty() || transaction.waits_in_relay();
    return false;
  };
  return (transaction.awaits(wanted.granule) ||
          intend(transaction, wanted.granule, wanted.lock, take)) &&
         take(wanted.granule, wanted.lock);
}

bool Transactions::outwait(Transaction& transaction, Time now) {
  if (!LockTable::blocked(transaction)) return true;
  review(transaction, now);
  return false;
}

SmallVector<Granule, 2> Transactions::above(Granule granule) const {
  if (granule.level == Level::database || granule.level == Level::neighbourhood) return {};
  if (granule.level == Level::file || !space_.exists(extent_of(granule.id))) return {Granule{}};
  return {Granule{}, Granule::of(space_[extent_of(granule.id)].file)};
}

bool Transactions::covered_from_above(const Transaction& transaction, Granule granule,
                                      const Lock& lock) const {
  if (!transaction.reads_widely() || !lock.write.empty()) return false;
  return std::ranges::any_of(above(granule), [&](Granule parent) {
    const Lock* held = transaction.lock_on(parent);
    return held != nullptr && held->read.objects.is_all();
  });
}

void Transactions::escalate(Transaction& transaction, Granule page, bool first_lock) {
  if (transaction.lock_count() < settings_.locks_before_files || page.level != Level::page ||
      transaction.phase != Phase::running) {
    return;
  }
  const auto parents = above(page);
  const Granule wider =
      transaction.lock_count() < settings_.locks_before_database ? parents.back() : parents.front();
  // Every large object is in this file, and is locked by its own id.
  if (wider == Granule::of(chunk_file)) return;
  // Every name and index is in this file, so lookups in a few pages must not lock it, unless they
  // would soon be refused for their session's ranges.
  if (wider == Granule::of(tree_file)) {
    if (first_lock) ++transaction.late_tree_pages;
    const std::size_t runs =
        std::max(transaction.runs(), sessions_.find(transaction.session)->locked_ranges);
    if (transaction.late_tree_pages < settings_.locks_before_files &&
        runs < settings_.locked_ranges / 4) {
      return;
    }
  }
  ++steps_taken;
  if (!transaction.escalated.insert(wider).second) return;
  probe<"locks escalated">();
  queue_step(transaction, {.wanted = {{wider, Lock::of(Mode::s)}}});
}

void Transactions::abort(Transaction& transaction, const Failure& failure) {
  const Session& session = *sessions_.find(transaction.session);
  session.mailbox().post(protocol::Loss{transaction.key, failure});
  sessions_.wake(session);
  withdraw(transaction, failure);
}

void Transactions::withdraw(Transaction& transaction, const Failure& failure) {
  check(transaction.phase != Phase::logged, "C11: a transaction in the log cannot lose");
  if (transaction.aborted) *transaction.aborted = true;
  const Session& session = *sessions_.find(transaction.session);
  for (const Transaction::Step& step : transaction.steps) {
    if (step.request != 0) sessions_.reply({session.id, step.request}, failure);
  }
  for (const MessageNumber request : transaction.held_parts) {
    sessions_.reply({session.id, request}, failure);
  }
  if (transaction.commit_request != 0)
    sessions_.reply({session.id, transaction.commit_request}, failure);
  end(transaction);
}

void Transactions::end(Transaction& transaction) {
  forget_absences(transaction);
  load_control_.release(transaction);
  const bool cleared = clear_away(transaction);
  redo_bytes_ -= transaction.redo_bytes;
  set_invited(transaction, 0);
  if (Session* session = sessions_.find(transaction.session)) {
    session->locked_ranges -= transaction.counted.runs;
    session->lock_weight -= transaction.counted.weight;
    session->transactions.erase(transaction.key);
  }
  if (!cleared) {
    probe<"locks freed in slices">();
    transaction.parts.clear();
    ended_.push_back(std::move(transactions_.at(transaction.id())));
  }
  transactions_.erase(transaction.id());
}

// Until then its pages are not retained, and that is all that anyone can notice.
bool Transactions::clear_away(Transaction& transaction) {
  const std::size_t most = settings_.steps_per_turn;
  const std::size_t pages = std::min(most, transaction.called_back);
  transaction.called_back -= pages;
  callbacks_.finish({transaction.pages.data() + transaction.called_back, pages});
  return locks_.release(transaction, most) && transaction.called_back == 0;
}

void Transactions::add_part(Transaction& transaction, Redo part) {
  transaction.wrote = true;
  transaction.redo_bytes += part.size();
  redo_bytes_ += part.size();
  set_invited(transaction,
              transaction.invited_bytes - std::min(transaction.invited_bytes, part.size()));
  transaction.parts.push_back(std::move(part));
}

void Transactions::wake(std::uint64_t id) {
  Transaction* transaction = find(id);
  if (transaction != nullptr && !std::exchange(transaction->runnable, true))
    runnable_.push_back(id);
}

void Transactions::wake_at(std::uint64_t id, Time when) {
  Time& due = reviews_.try_emplace(id, when).first->second;
  due = std::min(due, when);
  next_review_ = std::min(next_review_, when);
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
  std::erase_if(ended_, [&](const auto& transaction) { return clear_away(*transaction); });
  for (std::size_t i = 0; i < settings_.starts_per_turn; ++i) {
    if (const Transaction* next = load_control_.take_next(now)) wake(next->id());
  }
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
