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
  transaction = std::make_unique<Transaction>(last_id_, session);
  transaction->key = begin.key;
  if (!begin.label.empty()) transaction->label = begin.label;
  transaction->began = now;
  transaction->born = now - std::clamp<Duration>(begin.age, 0s, 24h);
  transaction->retries = begin.retries;
  transaction->yields = begin.yields;
  session.round_trip = std::min(
      {session.round_trip, std::max(begin.round_trip, Duration{}), session.summary.round_trip});
  transaction->far = session.round_trip >= settings_.far;
  // A far client would be slow to answer a callback, so there is no need to wait for one.
  if (transaction->far && !session.slow_callback.recent(now))
    session.holder->distrust(0, now + settings_.longest_patience);
  if (!transaction->far && begin.retries <= quick_retries) transaction->set_quick();
  locks_.set_lenient(*transaction, transaction->far);
  admission_.seats.on_begin(*transaction, now);
  hierarchy_.on_begin(*transaction);
  session.transactions[begin.key] = transaction.get();
  return *transaction;
}

Transaction* Transactions::find(std::uint64_t id) const {
  const auto* found = find_in(transactions_, id);
  return found != nullptr ? found->get() : nullptr;
}

bool Transactions::verify_reads(Transaction& transaction,
                                std::span<const protocol::PageObjects> reads) {
  // Copies of a page that is only locked are not recalled, and reading them is right.
  const auto changes = [](const Locker& committer, PageId page) {
    const auto& pages = static_cast<const Transaction&>(committer).pages;
    return std::ranges::find(pages, page) != pages.end();
  };
  std::optional<ObjectId> lost = transaction.owner.mailbox().overwritten(reads);
  for (const auto& [page, objects] : reads) {
    if (lost) break;
    if (!locks_.is_locked(page)) continue;
    lost = locks_.overwritten(transaction, page, objects, changes);
    if (lost) break;
    lost = locks_.being_certified(transaction, page, objects, changes);
    // Its client may have a lock there that the writer must still wait for.
    if (lost && !callbacks_.all_answered(page)) lost.reset();
  }
  if (!lost) return true;
  const ObjectId object = *lost;
  probe<"cached read overwritten">();
  abort(transaction,
        {Cause::conflict,
         fmt::format("{} changed after this transaction read it; run it again", describe(object)),
         object});
  return false;
}

void Transactions::lock_reads(Transaction& transaction, std::span<protocol::PageObjects> reads,
                              Time now) {
  const std::size_t others = transaction.owner.locked_ranges - transaction.runs();
  const bool ignores_hierarchy = hierarchy_.may_ignore(transaction, reads.size());
  const Lock reading{.read = {.intends = true}};
  transaction.reserve(reads.size());
  for (protocol::PageObjects& read : reads) {
    if (read.objects.empty()) continue;
    const Granule page = Granule::of(read.page);
    confirm(transaction, page, read.objects);
    if (!ignores_hierarchy && hierarchy_.covers(transaction, page, reading)) continue;
    Wish wish{.page = read.page, .read = &read.objects};
    // It is too late to refuse these reads, but the whole page is only one run.
    if (others + transaction.runs() + wish.runs() > settings_.locked_ranges &&
        !locks_.overwritten(transaction, read.page, ObjectSet::all()) &&
        !locks_.being_certified(transaction, read.page, ObjectSet::all())) {
      read.objects = ObjectSet::all();
    }
    if (!ignores_hierarchy) {
      hierarchy_.intend(transaction, page, reading, now,
                        [&](Granule parent, const Lock& intention) {
                          locks_.impose(transaction, parent, intention, now);
                          return true;
                        });
    }
    locks_.impose(transaction, wish, now);
    if (!ignores_hierarchy) escalate(transaction, page, wish.first, now);
  }
  if (!reads.empty() && admission_.start.release(transaction)) wake(transaction.id());
  // The locks that its step has taken may now stand for these reads.
  if (!reads.empty() && !transaction.steps.empty() && transaction.steps.front().granted > 0)
    transaction.steps.front().may_restart = false;
  if (!reads.empty()) search_again(transaction);
  recount(transaction);
}

bool Transactions::lock_at_once(Transaction& transaction, Wishes& wishes, Time now) {
  auto& [all, granted] = wishes;
  std::size_t runs = transaction.owner.locked_ranges;
  for (const Wish& wish : all) runs += wish.runs();
  if (!transaction.steps.empty() || !hierarchy_.may_ignore(transaction, all.size()) ||
      all.size() > settings_.steps_per_turn || runs > settings_.locked_ranges ||
      admission_.may_hold_back(transaction)) {
    return false;
  }
  transaction.reserve(all.size());
  const std::uint64_t enough = steps_taken + settings_.steps_per_turn;
  for (; granted < all.size() && steps_taken < enough &&
         locks_.try_acquire(transaction, all[granted], now);
       ++granted) {
    if (const Wish& wish = all[granted]; wish.read != nullptr)
      confirm(transaction, Granule::of(wish.page), *wish.read);
  }
  steps_taken += granted;
  recount(transaction);
  return granted == all.size();
}

bool Transactions::lock(Transaction& transaction, Wishes& wishes, Time now) {
  return lock_at_once(transaction, wishes, now) ||
         add_step(transaction, Transaction::Step::taking(wishes), now);
}

bool Transactions::add_step(Transaction& transaction, Transaction::Step step, Time now) {
  const auto is_held = [&](const Transaction::Wanted& wanted) {
    const auto held = locks_.lock_of(transaction, wanted.granule);
    if (!held || !held->covers(wanted.lock) ||
        hierarchy_.lacks_intention(transaction, wanted.granule, wanted.lock)) {
      return false;
    }
    confirm(transaction, wanted.granule, wanted.lock.read.objects);
    return true;
  };
  std::vector<Transaction::Wanted>& wanted = step.wanted;
  const auto rest = wanted.begin() + static_cast<std::ptrdiff_t>(step.granted);
  wanted.erase(std::remove_if(rest, wanted.end(), is_held), wanted.end());
  if (!fits(transaction, step)) return false;
  queue_step(transaction, std::move(step), now);
  recount(transaction);
  return true;
}

bool Transactions::fits(const Transaction& transaction, const Transaction::Step& step) const {
  const auto rest = std::span(step.wanted).subspan(step.granted);
  const std::size_t before = transaction.owner.locked_ranges;
  std::size_t after = before;
  for (const Transaction::Wanted& wanted : rest) after += wanted.lock.runs();
  if (after <= settings_.locked_ranges) return true;
  after = before;  // They may join runs that it holds.
  for (const auto& [granule, lock, first] : rest) {
    if (hierarchy_.covers(transaction, granule, lock)) continue;
    const auto held = locks_.lock_of(transaction, granule);
    after += held ? held->runs_with(lock) - held->runs() : lock.runs();
  }
  return after <= std::max(before, settings_.locked_ranges);
}

// Locks that no request awaits share a step, so there are hardly more steps than requests.
void Transactions::queue_step(Transaction& transaction, Transaction::Step step, Time now) {
  transaction.pending.weight += weight_of(step);
  for (const Transaction::Wanted& wanted : std::span(step.wanted).subspan(step.granted)) {
    if (wanted.granule.level < Level::page) hierarchy_.on_wide_request(transaction, now);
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
  Session& session = transaction.owner;
  const Transaction::Load load{transaction.runs() + transaction.pending.runs,
                               transaction.weight() + transaction.pending.weight};
  session.locked_ranges += load.runs - transaction.counted.runs;
  session.lock_weight += load.weight - transaction.counted.weight;
  transaction.counted = load;
}

Transactions::Progress Transactions::acquire(Transaction& transaction, Time now) {
  if (admission_.holds_back(transaction, now)) {
    if (!transaction.admission.awaits_seat) transaction.timeline.enter(Timeline::Stage::locks, now);
    return Progress::paused;
  }
  Transaction::Step& step = transaction.steps.front();
  const std::uint64_t enough = steps_taken + settings_.steps_per_turn;
  for (; step.granted < step.wanted.size(); ++step.granted) {
    if (steps_taken >= enough) {
      probe<"locking paused">();
      recount(transaction);
      wake_at(transaction.id(), now);
      return Progress::paused;
    }
    ++steps_taken;
    Transaction::Wanted& wanted = step.wanted[step.granted];
    const bool covered =
        !transaction.waiting() && hierarchy_.covers(transaction, wanted.granule, wanted.lock);
    wanted.first = !locks_.holds(transaction, wanted.granule);
    if (!covered && !acquire_one(transaction, wanted, now)) {
      recount(transaction);
      return Progress::blocked;
    }
    if (!step.expects) confirm(transaction, wanted.granule, wanted.lock.read.objects);
    transaction.pending.runs -= wanted.lock.runs();
    transaction.pending.weight -= wanted.lock.weight();
    if (!covered && wanted.lock.write.empty())
      escalate(transaction, wanted.granule, wanted.first, now);
  }
  transaction.pending.weight -= weight_of(step);
  recount(transaction);
  return Progress::granted;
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
  if (!keeps_place) leave_queue(holder, now);
  for (const auto& [granule, lock, first] : taken) {
    ++steps_taken;
    holder.pending.runs += lock.runs();
    holder.pending.weight += lock.weight();
    if (first && granule.level == Level::page && locks_.holds(holder, granule))
      locks_.revoke(holder, granule);
  }
  if (keeps_place) {
    const auto awaited = step.wanted.begin() + std::ssize(taken);
    std::rotate(step.wanted.begin(), awaited, awaited + 1);
    holder.wait.overruled_at = never;
    holder.wait.search_for_deadlock = true;
  }
  recount(holder);
  return true;
}

void Transactions::leave_queue(Transaction& waiter, Time now) {
  if (waiter.waiting()) note_wait(waiter, now);
  locks_.stop_waiting(waiter);
}

void Transactions::note_wait(Transaction& waiter, Time now) const {
  waiter.wait.delays.add(waiter.wait.since, now - waiter.wait.since, settings_.longest_patience);
}

bool Transactions::acquire_one(Transaction& transaction, const Transaction::Wanted& wanted,
                               Time now) {
  const auto take = [&](Granule granule, const Lock& lock) {
    const bool was_waiting = transaction.waiting();
    if (locks_.acquire(transaction, granule, lock, now)) {
      if (was_waiting) {
        transaction.wait.granted_in = transaction.owner.mailbox().summary().sent + 1;
        transaction.wait.granted_at = now;
        note_wait(transaction, now);
      }
      return true;
    }
    if (!was_waiting) {
      transaction.wait.since = now;
      transaction.wait.awaited = granule;
    }
    // A reader that is woken in vain may now wait for a relay that began after it came.
    transaction.wait.search_for_deadlock |=
        !was_waiting || !lock.read.empty() || transaction.waits_in_relay();
    return false;
  };
  return (transaction.awaits(wanted.granule) ||
          hierarchy_.intend(transaction, wanted.granule, wanted.lock, now, take)) &&
         take(wanted.granule, wanted.lock);
}

Duration Transactions::round_trip_allowance(const Transaction& transaction) const {
  return std::min(2 * transaction.owner.mailbox().summary().round_trip, settings_.read_lease);
}

void Transactions::escalate(Transaction& transaction, Granule page, bool first_lock, Time now) {
  if (const auto wider = hierarchy_.escalation(transaction, page, first_lock))
    queue_step(transaction, {.wanted = {{*wider, Lock::of(Mode::s)}}}, now);
}

void Transactions::abort(Transaction& transaction, const Failure& failure) {
  const Session& session = transaction.owner;
  session.mailbox().post(protocol::Loss{transaction.key, failure});
  sessions_.wake(session);
  withdraw(transaction, failure);
}

// C11: all that it has read is still current, so it can read on in this state.
void Transactions::make_view(Transaction& holder, const Failure& failure, Time now) {
  const Session& session = holder.owner;
  session.mailbox().overrule(holder.key, failure, session.rights, now);
  sessions_.wake(session);
  withdraw(holder, failure);
}

void Transactions::withdraw(Transaction& transaction, const Failure& failure) {
  check(transaction.phase != Phase::logged, "C11: a transaction in the log cannot lose");
  if (transaction.aborted) *transaction.aborted = true;
  const Session& session = transaction.owner;
  for (const Transaction::Step& step : transaction.steps) {
    if (step.request != 0) sessions_.reply({session.id, step.request}, failure);
  }
  for (const MessageNumber request : transaction.admission.held_parts) {
    sessions_.reply({session.id, request}, failure);
  }
  if (transaction.commit_request != 0)
    sessions_.reply({session.id, transaction.commit_request}, failure);
  end(transaction);
}

void Transactions::end(Transaction& transaction) {
  if (transaction.trading) absences_.forget(transaction);
  admission_.on_end(transaction);
  hierarchy_.on_end(transaction);
  const bool cleared = clear_away(transaction);
  Session& session = transaction.owner;
  session.locked_ranges -= transaction.counted.runs;
  session.lock_weight -= transaction.counted.weight;
  session.transactions.erase(transaction.key);
  if (!cleared) probe<"locks freed in slices">();
  const auto listed = transactions_.find(transaction.id());
  (cleared ? spent_ : ended_).push_back(std::move(listed->second));
  transactions_.erase(listed);
}

// Until then its pages are not retained, and that is all that anyone can notice.
bool Transactions::clear_away(Transaction& transaction) {
  const std::size_t most = settings_.steps_per_turn;
  const std::size_t pages = std::min(most, transaction.certification.called_back);
  transaction.certification.called_back -= pages;
  callbacks_.finish({transaction.pages.data() + transaction.certification.called_back, pages});
  return locks_.release(transaction, most) && transaction.certification.called_back == 0;
}

void Transactions::wake(std::uint64_t id) {
  Transaction* transaction = find(id);
  if (transaction != nullptr && !std::exchange(transaction->runnable, true))
    runnable_.push_back(id);
}

void Transactions::search_again(Transaction& transaction) {
  if (!transaction.waiting()) return;
  transaction.wait.search_for_deadlock = true;
  wake(transaction.id());
}

void Transactions::wake_at(std::uint64_t id, Time when) {
  Transaction* transaction = find(id);
  if (transaction == nullptr || transaction->review_at <= when) return;
  transaction->review_at = when;
  reviews_.emplace(when, id);
}

void Transactions::start_now(Transaction& holder) {
  if (!admission_.seats.release(holder)) return;
  probe<"update started for one that awaits it">();
  wake(holder.id());
}

Transaction* Transactions::next_runnable(Time now) {
  while (const Transaction* seated = admission_.seats.take_next(now)) wake(seated->id());
  if (locks_.has_woken()) {
    for (const std::uint64_t id : locks_.take_woken()) wake(id);
  }
  for (const std::uint64_t id : callbacks_.take_woken()) wake(id);
  Transaction* next = nullptr;
  for (; next == nullptr && !runnable_.empty(); runnable_.pop_front())
    next = find(runnable_.front());
  if (next != nullptr) next->runnable = false;
  return next;
}

void Transactions::on_timer(Time now) {
  for (std::unique_ptr<Transaction>& transaction : ended_) {
    if (clear_away(*transaction)) spent_.push_back(std::move(transaction));
  }
  ended_.erase(std::ranges::remove_if(ended_, std::logical_not()).begin(), ended_.end());
  for (std::size_t i = 0; i < settings_.starts_per_turn; ++i) {
    if (const Transaction* next = admission_.start.take_next(now)) wake(next->id());
  }
  for (; !reviews_.empty() && reviews_.top().first <= now; reviews_.pop()) {
    Transaction* transaction = find(reviews_.top().second);
    if (transaction == nullptr || transaction->review_at > now) continue;
    transaction->review_at = never;
    wake(transaction->id());
  }
}

}  // namespace strake::core
