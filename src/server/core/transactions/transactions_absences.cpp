// How Transactions keeps a key absent while its leaf is split or merged.
//
// An update proves a key absent by locking its bucket and its leaf's header. Whoever would write
// the header asks for a trade: the lock goes, and the keys are noted instead. A commit that then
// adds such a key, on whatever page, first gives the update a lock on that bucket, and so meets it
// as it would any reader.
//
// The client forgets the keys as it trades them, and hears no answer. So a trade is never declined:
// either its keys are noted, or its update loses all its locks.
#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "base/steps.hpp"
#include "core/transactions/transactions.hpp"

namespace strake::core {
namespace {

// Most updates commit sooner after a bind, and a trade would cost them a round trip.
constexpr Duration time_to_commit = 2ms;
constexpr std::size_t absence_weight = 112;

}  // namespace

bool Transactions::is_of_a_tree(PageId page) const {
  return space_.exists(extent_of(page)) && space_[extent_of(page)].file == tree_file;
}

// A client cannot trade in the middle of a fetch of the header, so it is asked several times.
std::optional<Time> Transactions::ask_to_trade(const Blocker& blocker, const Transaction& waiter,
                                               Time now) {
  auto& holder = static_cast<Transaction&>(*blocker.locker);
  const PageId leaf = page_of(blocker.object);
  if (leaf == 0 || serial_of(blocker.object) != tree::header_serial || !is_of_a_tree(leaf)) {
    return std::nullopt;
  }
  const Lock& held = *holder.lock_in_entry(Granule::of(leaf));
  if (held.read.objects.is_all() || held.write.objects.contains(tree::header_serial)) {
    return std::nullopt;
  }
  auto& [first, next] = holder.askings[leaf];
  if (first < waiter.waiting_since)
    first = next = std::max(now, *blocker.held_since + time_to_commit);
  const Time until = first + settings_.first_patience + round_trip_allowance(holder);
  if (now >= until) return std::nullopt;
  if (now >= next) {
    const Session& session = holder.owner;
    session.mailbox().post_reshaping(leaf);
    sessions_.wake(session);
    next = now + std::max<Duration>(time_to_commit, now - first);
  }
  return std::min(next, until);
}

bool Transactions::trade(Transaction& transaction, const protocol::Trade& trade, Time now) {
  // Whoever destroys the tree writes this header too, but a damaged root may be cleared alone.
  if (!trade.absent.empty() && !lock_existence(transaction, trade.root, now)) return false;
  for (const tree::KeyPrint key : trade.absent) {
    auto& holders = absences_[key];
    ++steps_taken;
    if (!transaction.absences.try_emplace(key, holders.size()).second) continue;
    holders.push_back(&transaction);
    transaction.pending.weight += absence_weight;
  }
  // A lock on the whole file may stand in for the header's.
  const auto held = locks_.lock_of(transaction, Granule::of(trade.leaf));
  if (held && held->read.objects.contains(tree::header_serial)) {
    probe<"header traded">();
    // Of the commits that have been searched, only this one can add the keys in unlocked buckets.
    if (Locker* writer =
            locks_.release_read(transaction, object_id(trade.leaf, tree::header_serial))) {
      static_cast<Transaction*>(writer)->parts_searched = 0;
    }
  }
  recount(transaction);
  return true;
}

// N13: like any read that is disclosed, this must not take it past a writer.
bool Transactions::lock_existence(Transaction& transaction, PageId root, Time now) {
  std::array existence{protocol::PageObjects{root, ObjectSet(tree::existence_serial)}};
  if (locks_.being_certified(transaction, root, existence[0].objects) ||
      locks_.overwritten(transaction, root, existence[0].objects)) {
    make_view(
        transaction,
        {Cause::conflict, "an index that this transaction has read is being dropped; run it again"},
        now);
    return false;
  }
  lock_reads(transaction, existence, now);
  return true;
}

bool Transactions::guard_absences(Transaction& certifier, Time now) {
  if (absences_.empty()) certifier.parts_searched = certifier.parts.size();
  const std::uint64_t enough = steps_taken + settings_.steps_per_turn;
  while (certifier.parts_searched < certifier.parts.size()) {
    if (steps_taken >= enough) {
      wake_at(certifier.id(), now);
      return false;
    }
    for (const PageRedo& redo : certifier.parts[certifier.parts_searched].pages()) {
      if (redo.growth > 0 && is_of_a_tree(redo.page) && !guard_absences(certifier, redo, now)) {
        wake_at(certifier.id(), now + time_to_commit);
        return false;
      }
    }
    ++certifier.parts_searched;
  }
  return true;
}

// False while a holder is entering the log. It takes no more locks, and if it has several parts
// it may have no number yet, so the certifier would overtake it.
bool Transactions::guard_absences(Transaction& certifier, const PageRedo& redo, Time now) try {
  bool guarded = true;
  const auto guard = [&](Serial bucket, tree::Key key) {
    ++steps_taken;
    const auto* holders = find_in(absences_, tree::print_of(bucket, key));
    if (holders == nullptr) return;
    for (Transaction* holder : *holders) {
      if (holder == &certifier) continue;
      if (holder->phase == Transaction::Phase::logged) {
        guarded = false;
        continue;
      }
      probe<"absence guarded in a commit's bucket">();
      std::array read{protocol::PageObjects{redo.page, ObjectSet(bucket)}};
      lock_reads(*holder, read, now);
      certifier.search_for_deadlock = true;
    }
  };
  const Page written = apply_redo({}, {&redo.records, 1});
  for (std::size_t i = written.lower_bound(tree::first_bucket_serial); i < written.count(); ++i) {
    for (Bytes rest = written[i].bytes; !rest.empty();) {
      guard(written.serial(i), tree::take<tree::Value>(rest).second);
    }
  }
  return guarded;
} catch (const Corrupt&) {
  return true;  // A client may write any bytes there. No reader will take them for keys.
}

void Transactions::forget_absences(const Transaction& transaction) {
  if (transaction.absences.empty()) return;
  for (const auto& [key, place] : transaction.absences) {
    const auto entry = absences_.find(key);
    ++steps_taken;
    Transaction* const last = entry->second[place] = entry->second.back();
    last->absences.at(key) = place;
    entry->second.pop_back();
    if (entry->second.empty()) absences_.erase(entry);
  }
  shrink_if_sparse(absences_);
}

}  // namespace strake::core
