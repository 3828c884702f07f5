#include "core/committer.hpp"

#include <algorithm>
#include <ranges>

#include <fmt/format.h>

#include "base/probe.hpp"
#include "core/revision_rules.hpp"

namespace strake::core {
namespace {

using Phase = Transaction::Phase;

constexpr Duration admission_retry = 1ms;

Failure overloaded() { return {Cause::unavailable, "the server is overloaded; try again shortly"}; }

Failure failure_for(Admission admission) {
  if (admission == Admission::disk_full) {
    return {Cause::storage_full, "the server's disk is full; free some space and try again"};
  }
  if (admission == Admission::page_damaged) {
    return {Cause::corrupt,
            "a page that this changes is damaged on the server's disk; an administrator must run "
            "`strake repair`"};
  }
  if (admission == Admission::page_too_large) {
    return {Cause::limit_exceeded,
            "a page would outgrow its limit; create objects near fewer others"};
  }
  return overloaded();
}

}  // namespace

Committer::Committer(const Settings& settings, Store& store, Sessions& sessions,
                     Transactions& transactions, Callbacks& callbacks, Publisher& publisher,
                     const WriteGuard& guard, const SpaceMap& space, RedoRoom& room, Time now)
    : settings_(settings),
      store_(store),
      sessions_(sessions),
      transactions_(transactions),
      callbacks_(callbacks),
      publisher_(publisher),
      guard_(guard),
      space_(space),
      room_(room),
      opens_at_(store.epochs().size() > 1 && !settings.old_leases_ended
                    ? now + settings.read_lease_with_margin()
                    : now),
      last_commit_(publisher.witness().commit) {}

// S2: all that could keep redo from applying is checked before the log.
std::optional<Failure> Committer::refusal(const Transaction& transaction, const Redo& part,
                                          Time now) const {
  const Session& session = *sessions_.find(transaction.session);
  if (part.size() > 0 && session.peer.role == Role::read_only) return read_only_account();
  if (transaction.redo_bytes + part.size() > limits::transaction_redo) {
    return Failure{Cause::limit_exceeded, fmt::format("a transaction may write {} MiB; split it up",
                                                      limits::transaction_redo / limits::mib)};
  }
  const bool follows = transaction.parts.empty() || part.size() == 0 ||
                       transaction.parts.back().pages().back().page < part.pages().front().page;
  const bool issued =
      std::ranges::all_of(part.pages(), [&](const PageRedo& page) { return space_.issued(page); });
  if (!follows || !issued) {
    return Failure{Cause::misuse,
                   "the redo is out of order, or names ids that were never handed out"};
  }
  for (const PageRedo& redo : part.pages()) {  // Before its locks can overrule the holder.
    if (auto claimed = guard_.obstacle(session, redo.page, redo.objects)) return claimed;
  }
  if (const std::size_t granted = room_.large.granted_to(transaction.id()); granted > 0) {
    if (transaction.redo_bytes + part.size() <= granted) return std::nullopt;
    return Failure{Cause::misuse, "the redo is larger than the room that was asked for"};
  }
  const auto asks_for_room = [](const Transaction::Step& step) {
    return std::holds_alternative<Transaction::Room>(step.then);
  };
  if (std::ranges::any_of(transaction.steps, asks_for_room)) {
    return Failure{Cause::misuse, "the redo came before the room that was asked for"};
  }
  const Queue& queue = transaction.parts.empty() ? throttled_small_ : throttled_large_;
  if (!queue.empty() && now - queue.front().since > settings_.longest_throttle) {
    probe<"commit refused under load">();
    return overloaded();
  }
  return std::nullopt;
}

bool Committer::upload(Transaction& transaction, Redo part, Time now) {
  if (const auto failure = refusal(transaction, part, now)) {
    transactions_.abort(transaction, *failure);
    return false;
  }
  return part.size() == 0 || keep(transaction, std::move(part), now);
}

bool Committer::keep(Transaction& transaction, Redo part, Time now) {
  const std::uint64_t id = transaction.id();
  const std::size_t size = part.size();
  transaction.redo_bytes += size;
  transaction.parts.push_back(std::move(part));
  if (room_.large.granted_to(id) > 0) {
    room_.large.on_received(id, size, now);
    return true;
  }
  if (!transaction.room) transaction.room.emplace(room_, id);
  room_.small.set(id, sessions_.find(transaction.session)->peer, transaction.redo_bytes);
  // However small the pool, a commit that is too small to ask for room has it once it is alone.
  if (room_.small.used() == transaction.redo_bytes &&
      transaction.redo_bytes <= 8 * limits::redo_part) {
    return true;
  }
  while (const auto loser = room_.small.must_give_way(id)) {
    probe<"commit gave way for want of memory">();
    transactions_.abort(*transactions_.find(*loser), overloaded());
    if (*loser == id) return false;
  }
  return true;
}

bool Committer::take_room(Transaction& transaction, std::size_t bytes) {
  if (!transaction.room) {
    transaction.room.emplace(room_, transaction.id());
    room_.large.add(transaction.id(), {sessions_.find(transaction.session)->peer.account,
                                       transaction.session, bytes});
  }
  return room_.large.granted_to(transaction.id()) > 0;
}

void Committer::share_room(Time now) {
  while (const auto decision = room_.large.decide(now)) {
    if (decision->kind == UploadQueue::Decision::Kind::grant) {
      transactions_.wake(decision->id);
    } else {
      transactions_.abort(*transactions_.find(decision->id),
                          {Cause::unavailable,
                           "the commit arrived too slowly while others waited for its room on the "
                           "server; run it again, or use an Upload"});
    }
  }
}

bool Committer::commit(Transaction& transaction, MessageNumber request, protocol::Commit commit,
                       Time now) {
  transaction.phase = Phase::committing;
  transaction.commit_request = request;
  transaction.plain_at = commit.plain_at;
  transaction.commit_id = {store_.history(), store_.epochs().back().id, transaction.session,
                           commit.sequence};
  if (!upload(transaction, std::move(commit.last_part), now)) return false;
  room_.large.on_complete(transaction.id());
  if (transaction.parts.empty()) transaction.parts.emplace_back();

  Transaction::Step step;
  step.wanted.reserve(transaction.parts.front().pages().size());
  transaction.for_each_page([&](const PageRedo& redo) {
    step.wanted.push_back({Granule::of(redo.page), Lock::writing(redo.objects, added_to_by(redo))});
  });
  transaction.steps.push_back(std::move(step));
  return true;
}

void Committer::certify(Transaction& transaction, Time now) {
  if (transaction.phase == Phase::committing) {
    transaction.phase = Phase::certifying;
    transaction.waiting_since = now;
    transaction.search_for_deadlock = true;
    transactions_.locks().await_certification(transaction);
    transaction.for_each_page(
        [&](const PageRedo& redo) { callbacks_.start(redo.page, transaction.session, now); });
  }
  if (!ready(transaction, now) || transaction.throttled) return;
  Queue& queue = transaction.parts.size() == 1 ? throttled_small_ : throttled_large_;
  if (queue.empty() && enter_log(transaction, now)) return;
  probe<"commit throttled">();
  next_admission_ = std::min(next_admission_, now + admission_retry);
  transaction.throttled = true;
  queue.push_back({transaction.id(), now});
}

bool Committer::ready(Transaction& transaction, Time now) {
  if (!transactions_.outwait(transaction, now)) return false;
  bool settled = true;
  transaction.for_each_page([&](const PageRedo& redo) {
    if (!settled) return;
    settled = callbacks_.settled(redo.page, transaction.id());
    if (!settled) transaction.unsettled = redo.page;
  });
  if (const auto page = settled ? std::exchange(transaction.unsettled, {}) : std::nullopt) {
    transaction.timeline.blame({callbacks_.last_to_answer(*page)});
  }
  // Unless it enters the log at once, it waits for room there.
  transaction.timeline.enter(settled ? Timeline::Stage::room : Timeline::Stage::callbacks, now);
  return settled;
}

bool Committer::enter_log(Transaction& transaction, Time now) {
  Session& session = *sessions_.find(transaction.session);
  const std::uint64_t sequence = transaction.commit_id.sequence;
  std::optional<Failure> failure;
  if (boost::icl::contains(session.logged, sequence)) {
    failure = {Cause::misuse, "that transaction id has already committed; take a new one"};
  } else if (session.fenced.contains(sequence)) {
    failure = settled_as_aborted();
  } else {
    failure = guard_.obstacle(session, transaction);
  }
  transaction.for_each_page([&](const PageRedo& redo) {
    if (!failure && redo.page == revisions_page) failure = refusal_of_revision(transaction);
    const auto stub = failure ? std::nullopt : stubs_.obstacle(redo, transaction.plain_at);
    if (stub) {
      probe<"add met a large object">();
      failure = protocol::lost_add(*stub, "may have become large");
    }
  });
  if (!failure) {
    const Admission admission =
        now < opens_at_ ? Admission::later : store_.admit(transaction.parts);
    if (admission == Admission::later) return false;
    if (admission != Admission::granted) failure = failure_for(admission);
  }
  if (failure) {
    transactions_.abort(transaction, *failure);
    return true;
  }
  transactions_.locks().certify(transaction);
  transaction.phase = Phase::logged;
  transaction.timeline.enter(Timeline::Stage::log, now);
  room_.small.remove(transaction.id());
  session.logged.add(sequence);
  append(transaction, 0);
  return true;
}

// They enter the log one at a time, so that the store knows what each earlier one did.
std::optional<Failure> Committer::refusal_of_revision(const Transaction& transaction) const {
  const auto under_way = [](const Part& part) { return changes_revisions(*part.transaction); };
  if (std::ranges::any_of(unforced_, under_way)) {
    return Failure{Cause::conflict, "another revision was being created or dropped; run it again"};
  }
  return revision_refusal(transaction, sessions_.find(transaction.session)->peer,
                          store_.revisions());
}

// Large commits have the first try, since a stream of small ones could take all the room there is.
void Committer::admit_throttled(Time now) {
  admit_from(throttled_large_, now);
  admit_from(throttled_small_, now);
  const bool waiting = !throttled_large_.empty() || !throttled_small_.empty();
  next_admission_ = waiting ? now + admission_retry : never;
}

void Committer::admit_from(Queue& queue, Time now) {
  for (; !queue.empty(); queue.pop_front()) {
    const std::uint64_t id = queue.front().transaction;
    Transaction* transaction = transactions_.find(id);
    if (transaction != nullptr && ready(*transaction, now) && !enter_log(*transaction, now)) return;
    // A late answer may have given it a reader to outwait. If so, it queues again afterwards.
    if (Transaction* survivor = transactions_.find(id)) survivor->throttled = false;
  }
}

void Committer::append(Transaction& transaction, std::size_t index) {
  const Redo& part = transaction.parts[index];
  const bool last = index + 1 == transaction.parts.size();
  if (last) {
    publisher_.notifier().expect(++last_commit_, transaction.session, transaction.parts);
    appended_ = store_.append_commit(transaction.commit_id, last_commit_, part);
    transactions_.locks().release_reads(transaction);
  } else {
    probe<"commit logged in parts">();
    appended_ = store_.append_part(transaction.commit_id, part);
  }
  unforced_.push_back({appended_, &transaction, index, last ? last_commit_ : 0});
}

std::optional<Failure> Committer::refusal_to_log() {
  const Admission admission = store_.admit({});
  return admission == Admission::granted ? std::nullopt : std::optional(failure_for(admission));
}

void Committer::log_extent(ExtentIndex index) {
  appended_ = store_.append_extent(index, space_[index]);
}

std::optional<Failure> Committer::log_entries(std::vector<StoredEntry> entries) {
  const Admission admission = store_.append_entries(std::move(entries));
  if (admission != Admission::granted) return failure_for(admission);
  appended_ = store_.appended();
  return std::nullopt;
}

void Committer::when_forced(std::function<void()> reply, const Concerns& concerns) {
  Deferred& deferred = deferred_.emplace_back(Deferred{std::move(reply), appended_, {}});
  for (const Part& part : unforced_) {
    if (part.commit == 0 && concerns && concerns(*part.transaction)) {
      deferred.awaited.push_back(part.transaction->id());
    }
  }
  if (appended_ <= forced_) send_deferred();
}

void Committer::reply_when_forced(Asker asker, protocol::Reply reply, const Concerns& concerns) {
  when_forced([this, asker, reply = std::move(reply)] { sessions_.reply(asker, reply); }, concerns);
}

void Committer::send_deferred() {
  std::vector<Deferred> due = std::exchange(awaiting_large_, {});
  for (; !deferred_.empty() && deferred_.front().after <= forced_; deferred_.pop_front()) {
    due.push_back(std::move(deferred_.front()));
  }
  const auto unfinished = [&](std::uint64_t id) { return transactions_.find(id) != nullptr; };
  for (Deferred& deferred : due) {
    if (std::ranges::any_of(deferred.awaited, unfinished)) {
      awaiting_large_.push_back(std::move(deferred));
    } else {
      deferred.reply();
    }
  }
}

void Committer::on_forced(Forced forced, Time now) {
  forced_ = forced.through;
  const auto group = unforced_ | std::views::take_while(
                                     [&](const Part& part) { return part.position <= forced_; });
  for (const Part& part : group) warm_one(*part.transaction);
  for (const Part& part : group) warm_all(part.transaction->parts[part.index].pages());
  SmallVector<Transaction*, 16> committed;
  SmallVector<Part, 2> unfinished;
  while (!unforced_.empty() && unforced_.front().position <= forced_) {
    const Part part = unforced_.front();
    unforced_.pop_front();
    if (part.commit != 0) {
      announce(*committed.emplace_back(part.transaction), part.commit, now);
    } else {
      unfinished.push_back(part);
    }
  }
  // N1: only now may anyone be told of the commits, or have their locks.
  publisher_.advance(forced.state);
  for (Transaction* transaction : committed) {
    transaction->for_each_page([&](const PageRedo& redo) { callbacks_.finish(redo.page); });
    publisher_.send_news(transaction->session);
    transactions_.end(*transaction);
  }
  commits_ += committed.size();
  admit_throttled(now);  // Before the next parts of large commits fill the log's queue again.
  for (const Part& part : unfinished) append(*part.transaction, part.index + 1);
  send_deferred();
}

void Committer::announce(Transaction& transaction, CommitNumber commit, Time now) {
  Byline byline(sessions_, transaction.session, transaction.label);
  transaction.for_each_page([&](const PageRedo& redo) {
    stubs_.note(redo, commit);
    publisher_.post(redo, commit, byline, now);
  });
  sessions_.reply({transaction.session, transaction.commit_request},
                  protocol::Committed{commit, times_.record(transaction, commit, now)});
}

void Committer::on_timer(Time now) {
  if (next_admission_ <= now) admit_throttled(now);
  share_room(now);
}

Time Committer::next_timer() const { return std::min(next_admission_, room_.large.next_timer()); }

}  // namespace strake::core
