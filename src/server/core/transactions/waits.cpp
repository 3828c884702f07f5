#include "core/transactions/waits.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "base/probe.hpp"

namespace strake::core {
namespace {

using Phase = Transaction::Phase;

constexpr Duration lessons_last = 10s;
// At a commit that is past its grace, and may yet get stuck.
constexpr Duration look_again_after = 4ms;
// How often a request begins again to spare another, and to spare its own transaction a loss.
constexpr unsigned restarts_for_others = 8;
constexpr unsigned restarts_for_itself = 256;

Transaction& owner(const Blocker& blocker) { return static_cast<Transaction&>(*blocker.locker); }

bool encloses(const Transaction& outer, const Transaction& inner) {
  return outer.session == inner.session && std::ranges::count(inner.outer, outer.key) > 0;
}

bool has_read(const Transaction& reader, ObjectId object) {
  const Lock* held = reader.lock_in_entry(Granule::of(page_of(object)));
  return held != nullptr && held->read.objects.contains(serial_of(object));
}

// Upkeep awaits a crowd of commits, one of which nearly always awaits a reader that it holds back.
// If it lost each such deadlock, a busy leaf would never be split. So that reader gets its lock.
Transaction* let_reader_pass_upkeep(Transactions& transactions, std::span<const Blocker> cycle,
                                    Time now) {
  for (std::size_t i = 0; i < cycle.size(); ++i) {
    const Transaction& upkeep = owner(cycle[i]);
    Transaction& reader = owner(cycle[(i + 1) % cycle.size()]);  // Each awaits the one before.
    const ObjectId object = cycle[i].object;
    if (!upkeep.yields || upkeep.phase != Phase::certifying || reader.phase != Phase::running ||
        reader.yields || reader.queues_for_turn() || !reader.awaits(Granule::of(page_of(object))) ||
        has_read(reader, object)) {
      continue;
    }
    std::array read{protocol::PageObjects{page_of(object), ObjectSet(serial_of(object))}};
    transactions.lock_reads(reader, read, now);
    if (has_read(reader, object)) return &reader;
  }
  return nullptr;
}

}  // namespace

void Waits::end_wait_within(Transaction& holder, Transaction& waiter, ObjectId object) {
  // A relay holds readers back only to spare its writers, so that is no conflict.
  if (locks_.admit_readers(holder, page_of(object))) return transactions_.wake(waiter.id());
  // A turn's write lock was only a guess. If it does write, its commit asks for that again.
  if (std::ranges::count(holder.contested, object) > 0 &&
      locks_.demote(holder, page_of(object), ObjectSet(serial_of(object)))) {
    Transactions::recount(holder);
    transactions_.search_again(holder);
    return transactions_.wake(waiter.id());
  }
  if (holder.reserved) {  // Its next run will lock only what it uses.
    transactions_.wake(waiter.id());
    return transactions_.abort(
        holder, {Cause::conflict, "it gave way to an update within it; run it again"});
  }
  return transactions_.abort(
      waiter, {Cause::misuse,
               fmt::format("this update needs {}, which an update that encloses it "
                           "holds; do the work in that one's transaction, or after it",
                           describe(object)),
               object});
}

// They may have nothing in common, so one that takes long loses only its turn.
Time Waits::outwait_rerun(Transaction& holder, Time since, Granule queue, Time now) {
  const Time spent = patience_spent(holder, since) + transactions_.round_trip_allowance(holder);
  if (now < spent) return spent;
  locks_.revoke(holder, queue);
  Transactions::recount(holder);
  return now;
}

std::optional<PageId> Waits::stuck_at(const Transaction& commit, Time now) const {
  std::optional<PageId> page = commit.certification.unsettled;
  if (const Granule awaited = commit.wait.awaited;
      awaited.level == Level::page && commit.awaits(awaited)) {
    page = awaited.id;
  }
  return page && callbacks_.is_overdue(*page, now) ? page : std::nullopt;
}

// A commit that waits for a silent client would pass that wait on to the writers of all that it has
// locked, and they to theirs. So it has only its grace. It keeps the locks on the silent client's
// page, where another writer would be stuck too. A commit in parts is too dear to run again.
std::optional<Time> Waits::outwait_commit(const Transaction& waiter, const Blocker& blocker,
                                          Time now) const {
  const Transaction& commit = owner(blocker);
  const bool writes = waiter.phase != Phase::running || waiter.queues_for_turn();
  if (!writes || waiter.yields || waiter.queues_to_rerun() || commit.parts.size() > 1) return never;
  if (const Time spent = patience_spent(commit, *blocker.held_since); now < spent) return spent;
  if (stuck_at(commit, now) && !callbacks_.is_overdue(page_of(blocker.object), now))
    return std::nullopt;
  return now + look_again_after;
}

std::optional<Time> Waits::outwait_holder(const Transaction& waiter, const Blocker& blocker,
                                          Time now) {
  Transaction& holder = owner(blocker);
  const Time since = *blocker.held_since;
  if (holder.phase != Phase::running) return outwait_commit(waiter, blocker, now);
  if (waiter.queues_to_rerun()) return outwait_rerun(holder, since, waiter.wait.awaited, now);
  if (holder.only_expects(blocker.object)) return outwait_expected(holder, since, now);
  if (const auto again = trades_.ask_to_trade(blocker, waiter, now)) return again;
  if (encloses(holder, waiter)) return std::nullopt;
  // One that is ready to commit does not wait for one that is waiting to begin.
  if (waiter.phase != Phase::running && make_way(waiter, blocker, restarts_for_others, now))
    return now;
  if (const Time safe = safe_until(holder, since, waiter, now); now < safe) return safe;
  if (make_way(waiter, blocker, restarts_for_itself, now)) return now;
  return std::nullopt;
}

void Waits::review(Transaction& waiter, Time now) {
  waiter.timeline.enter(Timeline::Stage::locks, now);
  if (waiter.is_expecting()) return review_expecting(waiter, now);
  Time next = never;
  HashSet<std::uint64_t> moved;  // These have let something go, and perhaps more with it.
  std::vector<std::pair<std::uint64_t, ObjectId>> overruled;
  for (const Blocker& blocker : LockTable::watch(waiter)) {
    Transaction& holder = owner(blocker);
    waiter.timeline.blame({holder.session, holder.label});
    if (holder.phase == Phase::logged || moved.contains(holder.id())) continue;
    transactions_.start_now(holder);
    if (const auto again = outwait_holder(waiter, blocker, now)) {
      next = std::min(next, *again);
      if (*again == now) moved.insert(holder.id());
    } else if (holder.phase == Phase::running && encloses(holder, waiter)) {
      return end_wait_within(holder, waiter, blocker.object);
    } else if (waiter.yields) {
      return transactions_.abort(
          waiter, {Cause::conflict, "it gave way to another transaction", blocker.object});
    } else {
      overruled.emplace_back(holder.id(), blocker.object);
    }
  }
  for (const auto& [id, object] : overruled) overrule(id, waiter, object, now);
  if (!moved.empty() || !overruled.empty()) return transactions_.wake(waiter.id());
  if (next != never) transactions_.wake_at(waiter.id(), next);
  if (waiter.wait.search_for_deadlock) look_for_deadlock(waiter, now);
}

// It overrules nobody, and gives way in a deadlock.
void Waits::review_expecting(Transaction& waiter, Time now) {
  const Time limit = waiter.began + settings_.first_patience;
  if (now >= limit) return transactions_.stop_expecting(waiter, now);
  std::ignore = LockTable::watch(waiter);
  transactions_.wake_at(waiter.id(), limit);
  if (waiter.wait.search_for_deadlock) look_for_deadlock(waiter, now);
}

Time Waits::outwait_expected(Transaction& holder, Time since, Time now) {
  const Duration travel = holder.owner.round_trip;
  const Time limit = since + settings_.patience_for_expected + travel;
  if (now < limit) return limit;
  probe<"expected read's lock taken back">();
  transactions_.stop_expecting(holder, now);
  return now;
}

bool Waits::outwait(Transaction& certifier, Time now) {
  if (!LockTable::blocked(certifier)) return true;
  review(certifier, now);
  return false;
}

void Waits::look_for_deadlock(Transaction& waiter, Time now) {
  std::vector<Blocker> cycle = LockTable::find_deadlock(waiter);
  waiter.wait.search_for_deadlock = !cycle.empty();  // It may be in another.
  if (!cycle.empty()) break_deadlock(waiter, std::move(cycle), now);
}

// Readers gain a certifier nothing by waiting while it awaits someone slow. So it lets them pass
// until all that it then awaited are done, and only outwaits the few that are left. It does so
// once, and stops in time for those to have their patience within the longest. Upkeep does so
// again and again: all who add keys at one end would otherwise wait for one slow commit there.
void Waits::set_bar(Transaction& certifier, bool settled, Time now) {
  const bool bars = !certifier.lenient();
  if (certifier.wait.relented && bars && !certifier.yields) return;
  const Time last = certifier.wait.since + settings_.longest_patience -
                    settings_.first_patience * (2 << Transactions::quick_retries);
  // Every answer to a callback may wake it, so it does not look at the readers each time.
  const std::vector<Blocker> holders = settled || certifier.wait.search_for_deadlock
                                           ? LockTable::holders_blocking(certifier)
                                           : std::vector<Blocker>();
  if (!certifier.wait.relented || bars) {
    if (now >= last || (settled && holders.empty())) return;
    const Time due = certifier.wait.relented.value_or(certifier.wait.since) + settings_.longest_bar;
    const auto is_slow = [](const Blocker& holder) { return owner(holder).far; };
    if (now < due && std::ranges::none_of(holders, is_slow))
      return transactions_.wake_at(certifier.id(), due);
    certifier.wait.relented = now;
    locks_.set_lenient(certifier, true);
  }
  const auto slow = std::ranges::find_if(holders, [&](const Blocker& holder) {
    return holder.held_since <= certifier.wait.relented || owner(holder).far;
  });
  if (now < last && (!settled || slow != holders.end())) {
    if (settled) LockTable::follow(certifier, *slow->locker);
    return transactions_.wake_at(certifier.id(), last);
  }
  probe<"certifier barred readers again">();
  locks_.set_lenient(certifier, false);
  certifier.wait.search_for_deadlock = true;
  if (!certifier.yields) return;
  certifier.wait.relented = now;
  transactions_.wake_at(certifier.id(), now + settings_.longest_bar);
}

bool Waits::make_way(const Transaction& waiter, const Blocker& blocker, unsigned most_restarts,
                     Time now) {
  const auto held = blocker.held_since ? std::optional(blocker.object) : std::nullopt;
  if (!transactions_.restart_step(owner(blocker), held, most_restarts, now)) return false;
  transactions_.wake(waiter.id());  // First, or it would find the same locks taken again.
  transactions_.wake(blocker.locker->id());
  return true;
}

Time Waits::patience_spent(const Transaction& holder, Time since) const {
  return since + std::min(settings_.first_patience * (1 << std::min(holder.retries, 20U)),
                          settings_.longest_patience);
}

// Patience is time for the holder's own work. So once it is spent, the holder's client is asked for
// an answer, and whatever it sent before that is in time. A waiter that is only queuing for its
// turn would do no better in the holder's place, so it also allows for the holder's own queuing and
// travel.
Time Waits::safe_until(Transaction& holder, Time since, const Transaction& waiter, Time now) {
  const Time limit = since + settings_.longest_patience;
  const bool in_turn = waiter.queues_for_turn();
  Duration excused{};
  if (in_turn) {
    excused = holder.wait.delays.since(since);
    if (holder.waiting()) excused += now - std::max(since, holder.wait.since);
  }
  Time spent = std::min(patience_spent(holder, since) + excused, limit);
  // Its clock stands still, so there is no need to look as often as what is left on it.
  if (in_turn && holder.waiting() && now < spent)
    spent = std::min(std::max(spent, now + settings_.first_patience), limit);
  Session& session = holder.owner;
  const Time answered_by = std::min(spent + transactions_.round_trip_allowance(holder), limit);
  if (!waiter.yields)
    holder.wait.overruled_at =
        std::min(holder.wait.overruled_at, in_turn && now < spent ? limit : answered_by);
  if (now < spent || session.answered >= spent) return spent;
  if (now < answered_by) {
    ask_for_answer(session, now);
    session.awaiting_answer.insert(waiter.id());
  }
  return answered_by;
}

// The head of an overloaded queue is always about to time out, or to be overruled for another lock.
// Granting it the lock would waste a turn, and so would each after it. So it goes to the back,
// once.
bool Waits::is_doomed(const Transaction& waiter, Granule granule, Time now) const {
  if (waiter.phase != Phase::running || waiter.wait.stood_aside) return false;
  Lesson lesson = lessons_.at(hash_value(granule) % lessons_.size());
  if (lesson.granule != granule || now >= lesson.known_until) lesson = {};
  const Duration needed = transactions_.round_trip_allowance(waiter) + settings_.first_patience / 2;
  const Duration waited = now - waiter.wait.since;
  if (now + std::min(std::max(needed, lesson.turn), waited) > waiter.wait.overruled_at) return true;
  return waited <= lesson.timeout && waited + std::min(needed, waited / 4) > lesson.timeout;
}

Waits::Lesson& Waits::lesson_of(Granule granule, Time now) {
  Lesson& lesson = lessons_.at(hash_value(granule) % lessons_.size());
  if (lesson.granule != granule || now >= lesson.known_until) lesson = {granule};
  lesson.known_until = now + lessons_last;
  return lesson;
}

void Waits::abandon(Transaction& transaction, const Failure& failure, MessageNumber seen,
                    Time now) {
  if (seen < transaction.wait.granted_in) {
    lesson_of(transaction.wait.awaited, now).timeout = now - transaction.wait.since;
  }
  transactions_.withdraw(transaction, failure);
}

void Waits::stand_aside_if_doomed(Transaction& waiter, Time now) {
  if (!waiter.awaits(waiter.wait.awaited) || !is_doomed(waiter, waiter.wait.awaited, now)) return;
  waiter.wait.stood_aside = true;
  transactions_.leave_queue(waiter, now);
}

void Waits::ask_for_answer(Session& session, Time now) {
  if (session.mailbox().ask_for_answer(now)) sessions_.wake(session);
}

// The mailbox has the answer sooner, but the same message may hold the commit that is in time.
void Waits::on_answer(Session& session, Time now) {
  const Time answered = session.summary.answered;
  if (std::exchange(session.answered, answered) == answered) return;
  for (const std::uint64_t id : std::exchange(session.awaiting_answer, {}))
    transactions_.wake_at(id, now);
}

// A client states its own age, so one that may not write is not let make a writer lose by it.
void Waits::break_deadlock(Transaction& waiter, std::vector<Blocker> cycle, Time now) {
  for (const Blocker& member : cycle) {
    if (!owner(member).is_expecting() && !owner(member).only_expects(member.object)) continue;
    probe<"expected read gave way in a deadlock">();
    transactions_.wake(waiter.id());
    return transactions_.stop_expecting(owner(member), now);
  }
  if (const Transaction* reader = let_reader_pass_upkeep(transactions_, cycle, now)) {
    probe<"reader let past upkeep">();
    transactions_.wake(reader->id());
    return transactions_.wake(waiter.id());
  }
  const auto only_reads = [](const Transaction& member) {
    return member.owner.peer.role == Role::read_only;
  };
  std::ranges::sort(cycle, std::greater(), [&](const Blocker& blocker) {
    const Transaction& member = owner(blocker);
    return std::tuple(only_reads(member), member.yields, member.born, member.id());
  });
  const Blocker& youngest = cycle.front();
  if (make_way(waiter, youngest, restarts_for_itself, now)) return;
  for (const Blocker& member : cycle) {
    if (member.held_since && make_way(waiter, member, restarts_for_others, now)) return;
  }
  ++deadlocks_;
  probe<"deadlock">();
  transactions_.wake(waiter.id());
  // One that is only awaited for its turn has lost over what that waiter holds.
  const auto queued = std::ranges::find_if(
      cycle, [](const Blocker& blocker) { return owner(blocker).queues_to_rerun(); });
  const ObjectId object =
      youngest.object == ObjectId{} && queued != cycle.end() ? queued->object : youngest.object;
  const Failure failure{
      Cause::conflict,
      fmt::format("deadlocked with an older transaction over {}; run it again", describe(object)),
      object};
  Transaction& loser = owner(youngest);
  if (only_reads(loser) && loser.phase == Phase::running)
    return transactions_.make_view(loser, failure, now);
  transactions_.abort(loser, failure);
}

// A rerun would only be stuck again, with its locks. So the answer waits for the silent client.
void Waits::overrule_commit(Transaction& commit, const Transaction& waiter, ObjectId object,
                            Time now) {
  probe<"commit behind a silent client overruled">();
  const Failure failure{
      Cause::conflict,
      fmt::format("{} needed {} while this commit waited for a silent client; run it again",
                  describe(waiter.owner, waiter.label), describe(object)),
      object};
  const Requester requester{commit.session, std::exchange(commit.commit_request, 0)};
  callbacks_.when_settled(stuck_at(commit, now).value(),
                          [this, requester, failure] { sessions_.reply(requester, failure); });
  transactions_.abort(commit, failure);
}

void Waits::overrule(std::uint64_t id, const Transaction& waiter, ObjectId object, Time now) {
  if (transactions_.find(id) == nullptr) return;  // It was in the way more than once.
  Transaction& holder = *transactions_.find(id);
  ++overrulings_;
  if (holder.phase != Phase::running) return overrule_commit(holder, waiter, object, now);
  const Failure failure{
      Cause::conflict,
      fmt::format("{} needed {}, which this transaction had held for too long; run it again{}",
                  describe(waiter.owner, waiter.label), describe(object),
                  protocol::advice_to_claim),
      object};
  if (holder.wait.granted_in != 0 && !holder.waiting()) {
    Duration& turn = lesson_of(holder.wait.awaited, now).turn;
    turn = std::min(std::max(turn, 2 * (now - holder.wait.granted_at)),
                    settings_.longest_patience / 2);
  }
  ask_for_answer(holder.owner, now);  // Its link may have slowed.
  if (holder.wrote) {
    probe<"writer overruled">();
    return transactions_.abort(holder, failure);
  }
  probe<"reader overruled">();
  transactions_.make_view(holder, failure, now);
}

}  // namespace strake::core
