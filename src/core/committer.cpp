#include "core/committer.hpp"

#include <algorithm>
#include <ranges>

#include <fmt/format.h>

#include "base/probe.hpp"

namespace strake::core {
namespace {

using Phase = Transaction::Phase;

constexpr Duration admission_retry = 1ms;

Failure overloaded() { return {Cause::unavailable, "the server is overloaded; try again shortly"}; }

Failure failure_for(Admission admission) {
  if (admission == Admission::disk_full) {
    return {Cause::storage_full, "the server's disk is full; free some space and try again"};
  }
  if (admission == Admission::page_too_large) {
    return {Cause::limit_exceeded,
            "a page would outgrow its limit; create objects near fewer others"};
  }
  if (admission == Admission::page_damaged) {
    return {Cause::corrupt,
            "it changes part of an object or index that is damaged on the server's disk; see "
            "`strake status`"};
  }
  return overloaded();
}

Admission admit(Store& store, std::span<const Redo> parts) {
  Admission admission = Admission::granted;
  for (const Redo& part : parts) admission = std::max(admission, store.vouch_for(part));
  return admission == Admission::granted ? store.admit(parts) : admission;
}

}  // namespace

Committer::Committer(const Settings& settings, Store& store, Host& host, Sessions& sessions,
                     Transactions& transactions, Callbacks& callbacks, Caches& caches,
                     const ClaimTable& claims, const SpaceMap& space, WatchTable& watches, Time now)
    : settings_(settings),
      store_(store),
      host_(host),
      sessions_(sessions),
      transactions_(transactions),
      callbacks_(callbacks),
      caches_(caches),
      claims_(claims),
      space_(space),
      watches_(watches),
      opens_at_(store.epochs().size() > 1 ? now + settings.read_lease_with_margin() : now),
      last_commit_(caches.visible().commit()) {}

// S2: all that could keep redo from applying is checked before the log.
std::optional<Failure> Committer::refusal(const Transaction& transaction, const Redo& part,
                                          Time now) const {
  if (part.size() > 0 && sessions_.find(transaction.session)->peer.role == Role::read_only) {
    return read_only_account();
  }
  if (transaction.redo_bytes + part.size() > limits::transaction_redo + limits::upload_tails) {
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
    if (auto claimed = claims_.obstacle(transaction.session, redo.page, redo.objects))
      return claimed;
  }
  const bool backlog =
      !throttled_.empty() && now - throttled_.front().since > settings_.longest_throttle;
  if (backlog || transactions_.redo_bytes() + part.size() > settings_.waiting_redo_bytes) {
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
  std::ignore = store_.vouch_for(part);  // So that any read is under way by its turn.
  if (part.size() > 0) transactions_.add_part(transaction, std::move(part));
  return true;
}

bool Committer::commit(Transaction& transaction, MessageNumber request, protocol::Commit commit,
                       Time now) {
  transaction.phase = Phase::committing;
  transaction.commit_request = request;
  transaction.commit_id = {store_.history(), store_.epochs().back().id, transaction.session,
                           commit.sequence};
  if (!upload(transaction, std::move(commit.last_part), now)) return false;
  if (transaction.parts.empty()) transaction.parts.emplace_back();

  Transaction::Step step;
  step.wanted.reserve(transaction.parts.front().pages().size());
  transaction.for_each_page([&](const PageRedo& redo) {
    step.wanted.push_back({Granule::of(redo.page), Lock::writing(redo.changed())});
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
  if (throttled_.empty() && enter_log(transaction, now)) return;
  probe<"commit throttled">();
  if (throttled_.empty()) next_admission_ = now + admission_retry;
  transaction.throttled = true;
  throttled_.push_back({transaction.id(), now});
}

bool Committer::ready(Transaction& transaction, Time now) {
  if (!transactions_.outwait(transaction, now)) return false;
  bool settled = true;
  transaction.for_each_page([&](const PageRedo& redo) {
    settled = settled && callbacks_.settled(redo.page, transaction.id());
  });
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
  }
  transaction.for_each_page([&](const PageRedo& redo) {
    if (!failure) failure = claims_.obstacle(session.id, redo.page, redo.objects);
  });
  if (!failure) {
    const Admission admission =
        now < opens_at_ ? Admission::later : admit(store_, transaction.parts);
    if (admission == Admission::later) return false;
    if (admission != Admission::granted) failure = failure_for(admission);
  }
  if (failure) {
    transactions_.abort(transaction, *failure);
    return true;
  }
  transactions_.locks().certify(transaction);
  transaction.phase = Phase::logged;
  session.logged.add(sequence);
  append(transaction, 0, appended_ + 1);
  return true;
}

void Committer::admit_throttled(Time now) {
  next_admission_ = now + admission_retry;
  for (; !throttled_.empty(); throttled_.pop_front()) {
    const std::uint64_t id = throttled_.front().transaction;
    Transaction* transaction = transactions_.find(id);
    if (transaction != nullptr && ready(*transaction, now) && !enter_log(*transaction, now)) return;
    // A late answer may have given it a reader to outwait. If so, it queues again afterwards.
    if (Transaction* survivor = transactions_.find(id)) survivor->throttled = false;
  }
}

void Committer::append(Transaction& transaction, std::size_t index, LogPosition first) {
  const Redo& part = transaction.parts[index];
  const bool last = index + 1 == transaction.parts.size();
  if (last) {
    appended_ = store_.append_commit(transaction.commit_id, ++last_commit_, part);
    transactions_.locks().release_reads(transaction);
  } else {
    probe<"commit logged in parts">();
    appended_ = store_.append_part(transaction.commit_id, part);
  }
  unforced_.push_back({appended_, first, &transaction, index, last ? last_commit_ : 0});
  host_.flush();
}

std::optional<Failure> Committer::refusal_to_log() {
  const Admission admission = store_.admit({});
  return admission == Admission::granted ? std::nullopt : std::optional(failure_for(admission));
}

void Committer::log_extent(ExtentIndex index) {
  appended_ = store_.append_extent(index, space_[index]);
  host_.flush();
}

void Committer::reply_when_forced(Asker asker, protocol::Reply reply, Outgoing rest) {
  deferred_.push_back({asker, std::move(reply), std::move(rest), appended_});
  send_deferred();
}

void Committer::send_deferred() {
  if (deferred_.empty()) return;
  LogPosition settled = forced_;
  for (const Part& part : unforced_) settled = std::min(settled, part.first - 1);
  for (; !deferred_.empty() && deferred_.front().after <= settled; deferred_.pop_front()) {
    Deferred& deferred = deferred_.front();
    sessions_.reply(deferred.asker, std::move(deferred.reply), std::move(deferred.rest));
  }
}

void Committer::on_forced(Forced forced, Time now) {
  forced_ = forced.through;
  const auto group = unforced_ | std::views::take_while(
                                     [&](const Part& part) { return part.position <= forced_; });
  for (const Part& part : group) warm_one(*part.transaction);
  for (const Part& part : group) warm_all(part.transaction->parts[part.index].pages());
  while (!unforced_.empty() && unforced_.front().position <= forced_) {
    const Part part = unforced_.front();
    unforced_.pop_front();
    if (part.commit != 0) {
      publish(*part.transaction, part.commit, now);
    } else {
      append(*part.transaction, part.index + 1, part.first);
    }
  }
  caches_.set_visible(std::move(forced.state));
  send_deferred();
  admit_throttled(now);
}

void Committer::publish(Transaction& transaction, CommitNumber commit, Time now) {
  protocol::Committed reply{.commit = commit};
  reply.standings.reserve(transaction.parts.front().pages().size());
  transaction.for_each_page([&](const PageRedo& redo) {
    callbacks_.finish(redo.page);
    reply.standings.push_back(caches_.publish(redo, commit, transaction.session, now));
    watches_.publish(redo, commit, now);
  });
  sessions_.set_visible(commit);
  sessions_.reply({transaction.session, transaction.commit_request}, std::move(reply),
                  {.spent = std::move(transaction.parts)});
  transactions_.end(transaction);
  ++commits_;
}

void Committer::on_timer(Time now) {
  if (next_timer() <= now) admit_throttled(now);
}

}  // namespace strake::core
