#include "core/commit/committer.hpp"

#include <algorithm>
#include <ranges>

#include "base/check.hpp"
#include "base/codec.hpp"
#include "base/probe.hpp"
#include "core/commit/add_check.hpp"
#include "core/commit/note.hpp"
#include "core/commit/refusal.hpp"
#include "core/rights/large_object_check.hpp"
#include "model/revision.hpp"
#include "model/sequence.hpp"
#include "store/commit/handover.hpp"
#include "store/commit/log_tail.hpp"

namespace strake::core {
namespace {

using Phase = Transaction::Phase;

// One update adds far less than the limit to a leaf, so others' keys have filled it. The next run
// finds it split, or splits it.
Failure failure_for_full_page(std::span<const Redo> parts, Store& store, const SpaceMap& space) {
  std::vector<PageId> full;
  for (const Redo& part : parts)
    std::ranges::copy(store.unmeasured(part), std::back_inserter(full));
  const auto is_leaf = [&](PageId page) {
    return page != check_out_page && space[extent_of(page)].file == tree_file;
  };
  if (!full.empty() && std::ranges::none_of(full, is_leaf)) {
    return failure_for(Admission::page_too_large);
  }
  return {Cause::conflict, "others were adding too many keys beside its own; run it again"};
}

}  // namespace

Committer::Committer(const Settings& settings, const Collaborators& parts, Time now)
    : settings_(settings),
      store_(parts.store),
      sessions_(parts.sessions),
      admission_(parts.admission),
      transactions_(parts.transactions),
      trades_(parts.trades),
      waits_(parts.waits),
      callbacks_(parts.callbacks),
      publisher_(parts.publisher),
      claims_(parts.claims),
      check_outs_(parts.check_outs),
      space_(parts.space),
      opens_at_(store_.epochs().size() > 1 && !settings.old_leases_ended
                    ? now + settings.read_lease_with_margin()
                    : now),
      last_commit_(publisher_.witness().commit),
      aside_(transactions_, LogLine::retry_interval) {}

bool Committer::add_part(Transaction& transaction, Redo part, Time now) {
  std::optional<Failure> failure =
      refusal_of_part(transaction.owner, transaction, part, space_, claims_, store_);
  const auto abort = [this](Transaction& other, const Failure& why) {
    transactions_.abort(other, why);
  };
  if (!failure && (admission_.log.refuses(transaction.leading_bytes_with(part.size()), now) ||
                   !admission_.arrival.take(transaction, part.size(), now, abort))) {
    failure = overloaded();
  }
  if (failure) {
    transactions_.abort(transaction, *failure);
    return false;
  }
  // So that any read is under way by its turn. But adds are checked against what is read, so that
  // must follow their X locks.
  if (std::ranges::none_of(part.pages(), &PageRedo::adds)) {
    std::ignore = store_.check_readable(part, transaction.page_checks);
  }
  if (part.size() == 0) return true;
  transaction.wrote = true;
  transaction.redo_bytes += part.size();
  transaction.parts.push_back(std::move(part));
  return true;
}

bool Committer::commit(Transaction& transaction, MessageNumber request, protocol::Commit commit,
                       Time now) {
  transaction.phase = Phase::committing;
  transaction.commit_request = request;
  transaction.commit_id = {store_.history(), store_.epochs().back().id, transaction.session,
                           commit.sequence};
  transaction.note = encoded_note(transaction, commit);
  if (commit.check_outs) {
    if (commit.check_outs->change) transaction.pages.push_back(check_out_page);
    transaction.pending.weight += commit.check_outs->weight();
    transaction.check_outs =
        std::make_unique<Transaction::CheckOuts>(std::move(*commit.check_outs));
  }
  if (commit.revision) {
    transaction.pages.push_back(revision_orders);
    transaction.revision = std::make_unique<protocol::RevisionChange>(std::move(*commit.revision));
  }
  if (!add_part(transaction, std::move(commit.last_part), now)) return false;
  if (transaction.parts.empty()) transaction.parts.emplace_back();

  Wishes wishes;
  transaction.for_each_page([&](const PageRedo& redo) {
    transaction.pages.push_back(redo.page);
    wishes.all.push_back(Wish::to_commit(redo));
  });
  transaction.stop_dating_grants();
  if (transactions_.lock(transaction, wishes, now)) return true;
  transactions_.abort(transaction, too_many_locks());
  return false;
}

void Committer::certify(Transaction& transaction, Time now) {
  if (transaction.phase == Phase::committing) {
    transaction.phase = Phase::certifying;
    transaction.wait.since = now;
    transaction.wait.search_for_deadlock = true;
    transactions_.locks().set_lenient(transaction, false);
  }
  if (!transactions_.locks().await_certification(transaction, settings_.steps_per_turn)) {
    probe<"certification paused">();
    return transactions_.wake_at(transaction.id(), now);
  }
  const std::span pages(transaction.pages.data(), transaction.pages.size());
  std::size_t& called_back = transaction.certification.called_back;
  called_back +=
      callbacks_.start(pages.subspan(called_back), transaction.parts, transaction.session, now);
  if (called_back < pages.size()) {
    probe<"callbacks paused">();
    return transactions_.wake_at(transaction.id(), now);
  }
  if (!ready(transaction, now) || transaction.admission.awaits_log) return;
  transaction.admission.large =
      store_.is_large(transaction.redo_bytes - transaction.parts.back().size());
  if (!admission_.log.lets_pass(transaction, now) || !enter_log(transaction, now))
    admission_.log.join(transaction, now);
}

bool Committer::ready(Transaction& transaction, Time now) {
  if (!trades_.guard_absences(transaction, now)) return false;
  const std::size_t enough = transaction.certification.settled + settings_.steps_per_turn;
  while (
      transaction.certification.settled < transaction.pages.size() &&
      callbacks_.settled(transaction.pages[transaction.certification.settled], transaction.id())) {
    if (++transaction.certification.settled == enough && enough < transaction.pages.size()) {
      transactions_.wake_at(transaction.id(), now);
      return false;
    }
  }
  const bool settled = transaction.certification.settled == transaction.pages.size();
  Timeline& timeline = transaction.timeline;
  if (!settled) {
    transaction.certification.unsettled = transaction.pages[transaction.certification.settled];
  } else if (const auto page = std::exchange(transaction.certification.unsettled, std::nullopt)) {
    timeline.blame({callbacks_.last_to_answer(*page)});
  }
  if (!settled || transaction.wait.relented || LockTable::blocked(transaction)) {
    waits_.set_bar(transaction, settled, now);
    // Every answer may wake it, and it would gain nothing by overruling readers before the last.
    if ((settled || transaction.wait.search_for_deadlock) && !waits_.outwait(transaction, now))
      return false;
  }
  // Unless it enters the log at once, it waits for room there.
  timeline.enter(settled ? Timeline::Stage::room : Timeline::Stage::callbacks, now);
  return settled;
}

// One that waits for a reader holds nobody back, since it might be that reader.
bool Committer::is_behind_a_measurement(const Transaction& transaction) {
  boost::unordered::erase_if(measured_for_, [&](const auto& entry) {
    const Transaction* first = transactions_.find(entry.second);
    return first == nullptr || first->phase == Phase::logged || LockTable::blocked(*first);
  });
  return !measured_for_.empty() && std::ranges::any_of(transaction.pages, [&](PageId page) {
    const std::uint64_t* first = find_in(measured_for_, page);
    return first != nullptr && *first < transaction.id();
  });
}

// Only such a batch adds to an upload's record. Publishing and discarding erase it.
bool Committer::is_batch_of_upload(const Transaction& transaction) const {
  return std::ranges::any_of(transaction.parts, [&](const Redo& part) {
    return std::ranges::any_of(part.pages(), [&](const PageRedo& redo) {
      return redo.growth > 0 && space_[extent_of(redo.page)].file == chunk_file &&
             redo.objects.contains(record_serial);
    });
  });
}

Ruling Committer::admit(Transaction& transaction) {
  if (!store_.tail().admits_commits()) {
    return Failure{
        Cause::unavailable,
        "the server requires its archive, which is stuck or behind; see `strake status`"};
  }
  if (const auto& rights = transaction.owner.rights) {
    if (auto denied = denial_of_large_objects(*rights, transaction.parts)) {
      return std::move(*denied);
    }
  }
  if (transaction.revision) {
    return revisions_.rule_on(transaction, transaction.owner.peer, last_commit_ + 1,
                              publisher_.witness().commit, deferred_.partly_logged());
  }
  Admission admission = Admission::granted;
  for (const Redo& part : transaction.parts) {
    admission = std::max(admission, store_.check_readable(part, transaction.page_checks));
  }
  if (admission != Admission::granted) return admission;
  if (auto failure = refusal_of_adds(transaction, store_)) return std::move(*failure);
  if (auto ruling = check_outs_.rule_on(transaction, deferred_.partly_logged()))
    return std::move(*ruling);
  if (is_behind_a_measurement(transaction)) return Admission::page_awaited;
  const bool drops = transaction.check_outs && !transaction.check_outs->terms.dropped_files.empty();
  admission = store_.admit(transaction.parts, {.provisional = is_batch_of_upload(transaction),
                                               .drops_file = drops,
                                               .note_bytes = transaction.note.size()});
  if (admission != Admission::page_awaited) return admission;
  for (const Redo& part : transaction.parts) {
    for (const PageId page : store_.unmeasured(part)) measured_for_[page] = transaction.id();
  }
  return admission;
}

bool Committer::enter_log(Transaction& transaction, Time now) {
  Session& session = transaction.owner;
  const std::uint64_t sequence = transaction.commit_id.sequence;
  std::optional<Failure> failure;
  if (session.logged.contains(sequences::ordinal(session.id, sequence))) {
    failure = {Cause::misuse, "that transaction id has already committed; take a new one"};
  } else if (session.fenced.contains(sequence)) {
    failure = settled_as_aborted();
  }
  for (const Redo& part : transaction.parts) {
    if (!failure) failure = claim_against(part, session, claims_);
  }
  const Ruling ruling = failure           ? Ruling(*failure)
                        : now < opens_at_ ? Admission::later
                                          : admit(transaction);
  if (const auto* admission = std::get_if<Admission>(&ruling)) {
    if (*admission == Admission::later) return false;
    if (*admission == Admission::page_awaited) {
      probe<"commit waits for its page">();
      aside_.add(transaction, admission_.log.pause_for(transaction), now);
      return true;
    }
    if (*admission == Admission::page_too_large) {
      failure = failure_for_full_page(transaction.parts, store_, space_);
    } else if (*admission != Admission::granted) {
      failure = admission_.log.refuse(*admission);
    }
  } else {
    failure = std::get<Failure>(ruling);
  }
  if (failure) {
    transactions_.abort(transaction, *failure);
    return true;
  }
  check(transaction.phase == Phase::certifying, "a commit certifies before it enters the log");
  plan_handover(transaction, now);
  transactions_.locks().certify(transaction);
  transaction.phase = Phase::logged;
  admission_.seats.leave(transaction);
  transaction.timeline.enter(Timeline::Stage::log, now);
  session.logged.add(sequences::ordinal(session.id, sequence));
  check_outs_.on_logged(transaction, last_commit_ + 1);
  append(transaction, 0);
  return true;
}

void Committer::plan_handover(const Transaction& transaction, Time now) {
  Handover& handover = store_.handover();
  if (transaction.id() == successor_) handover.cancel();
  const Locker* next = transaction.parts.size() == 1 ? LockTable::successor(transaction) : nullptr;
  if (next == nullptr || handover.is_pending(now)) return;
  probe<"log told to expect the next writer">();
  successor_ = next->id();
  const Transaction& successor = *transactions_.find(successor_);
  const bool must_travel = successor.phase == Phase::running;
  handover.expect(last_commit_ + 1, must_travel ? successor.owner.round_trip : Duration{});
}

// One that is no longer ready may await a page, or a reader that a late answer gave it. It joins
// the line again afterwards.
void Committer::advance_line(Time now) {
  if (admission_.log.empty()) return;
  admission_.log.advance(
      now, [&](Transaction& first) { return !ready(first, now) || enter_log(first, now); });
}

void Committer::append(Transaction& transaction, std::size_t index) {
  check(transaction.phase == Phase::logged, "only certified redo is appended");
  const Redo& part = transaction.parts[index];
  const bool last = index + 1 == transaction.parts.size();
  if (last) publisher_.notifier().expect(++last_commit_, transaction.session, transaction.parts);
  const LogPosition position = last ? store_.append_commit(transaction.commit_id, last_commit_,
                                                           part, std::move(transaction.note))
                                    : store_.append_part(transaction.commit_id, part);
  deferred_.on_appended(position);
  if (last) {
    transactions_.locks().release_reads(transaction);
    if (index > 0) {
      deferred_.on_last_part(transaction);
      admission_.log.on_last_part(transaction);
    }
  } else if (index == 0) {
    probe<"commit logged in parts">();
    deferred_.on_first_part(transaction);
    admission_.log.on_first_part(transaction);
  }
  unforced_.push_back({position, &transaction, index, last ? last_commit_ : 0});
}

void Committer::log_extent(ExtentIndex index) {
  deferred_.on_appended(store_.append_extent(index, space_[index]));
}

LogPosition Committer::log_accounts(const AccountRecord& record) {
  const LogPosition position = store_.append_accounts(record);
  deferred_.on_appended(position);
  return position;
}

bool Committer::may_be_logging_for(std::string_view account) const {
  return std::ranges::any_of(deferred_.partly_logged(), [&](const Transaction* transaction) {
    return transaction->owner.peer.account == account;
  });
}

void Committer::reply_when_forced(Requester requester, protocol::Reply reply,
                                  const Concerns& concerns) {
  when_forced([this, requester, reply = std::move(reply)] { sessions_.reply(requester, reply); },
              concerns);
}

void Committer::on_forced(Forced forced, Time now) {
  const auto group = unforced_ | std::views::take_while([&](const Part& part) {
                       return part.position <= forced.through;
                     });
  for (const Part& part : group) warm_one(*part.transaction);
  for (const Part& part : group) warm_all(part.transaction->parts[part.index].pages());
  SmallVector<Transaction*, 16> committed;
  auto logged = forced.leading_parts.begin();
  while (!unforced_.empty() && unforced_.front().position <= forced.through) {
    const Part part = unforced_.front();
    unforced_.pop_front();
    if (part.commit != 0) {
      check(part.commit <= forced.state.commit(), "S1: only a forced commit is acknowledged");
      announce(*committed.emplace_back(part.transaction), part.commit, now);
    } else {
      admission_.log.on_leading_part_forced(*part.transaction, now);
      check(logged != forced.leading_parts.end(), "the store gives back each leading part");
      Redo& own = part.transaction->parts[part.index];
      if (own.size_for_log() == own.size()) own = std::move(*logged);
      ++logged;
      append(*part.transaction, part.index + 1);
    }
  }
  // N1: only now may anyone be told of the commits, or have their locks.
  publisher_.advance(std::move(forced.state));
  for (Transaction* transaction : committed) finish(*transaction);
  deferred_.on_forced(forced.through);
  advance_line(now);
}

void Committer::announce(Transaction& transaction, CommitNumber commit, Time now) {
  AuthorLabel author_label(sessions_, transaction.session, transaction.label);
  transaction.for_each_page(
      [&](const PageRedo& redo) { publisher_.post(redo, commit, author_label, now); });
  sessions_.reply({transaction.session, transaction.commit_request},
                  protocol::Committed{commit, times_.record(transaction, commit, now)});
}

void Committer::finish(Transaction& transaction) {
  publisher_.send_news(transaction.session);
  transactions_.end(transaction);
  ++commits_;
}

void Committer::on_timer(Time now) {
  if (admission_.log.next_timer() <= now) advance_line(now);
  aside_.on_timer(now);
}

}  // namespace strake::core
