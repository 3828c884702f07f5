#include "core/transactions/trades.hpp"

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "base/steps.hpp"

namespace strake::core {
namespace {

// Most updates commit sooner after a bind, and a trade would cost them a round trip.
constexpr Duration time_to_commit = 2ms;
constexpr std::size_t absence_weight = 112;

Transaction::Trading& trading_of(Transaction& transaction) {
  if (!transaction.trading) transaction.trading = std::make_unique<Transaction::Trading>();
  return *transaction.trading;
}

}  // namespace

// A client cannot trade in the middle of a fetch of the header, so it is asked several times.
std::optional<Time> Trades::ask_to_trade(const Blocker& blocker, const Transaction& waiter,
                                         Time now) {
  auto& holder = static_cast<Transaction&>(*blocker.locker);
  const PageId leaf = page_of(blocker.object);
  if (leaf == 0 || serial_of(blocker.object) != tree::header_serial ||
      !is_of_a_tree(space_, leaf)) {
    return std::nullopt;
  }
  const Lock& held = *holder.lock_in_entry(Granule::of(leaf));
  if (held.read.objects.is_all() || held.write.objects.contains(tree::header_serial)) {
    return std::nullopt;
  }
  auto& [first, next] = trading_of(holder).askings[leaf];
  if (first < waiter.wait.since) first = next = std::max(now, *blocker.held_since + time_to_commit);
  const Time until = first + settings_.first_patience + transactions_.round_trip_allowance(holder);
  if (now >= until) return std::nullopt;
  if (now >= next) {
    const Session& session = holder.owner;
    session.mailbox().post_reshaping(leaf);
    sessions_.wake(session);
    next = now + std::max<Duration>(time_to_commit, now - first);
  }
  return std::min(next, until);
}

bool Trades::trade(Transaction& transaction, const protocol::Trade& trade, Time now) {
  // Whoever destroys the tree writes this header too, but a damaged root may be cleared alone.
  if (!trade.absent.empty() && !lock_existence(transaction, trade.root, now)) return false;
  trading_of(transaction);
  for (const tree::KeyPrint key : trade.absent) note_key(transaction, key);
  // A lock on the whole file may stand in for the header's.
  const auto held = locks_.lock_of(transaction, Granule::of(trade.leaf));
  if (held && held->read.objects.contains(tree::header_serial)) {
    probe<"header traded">();
    // Of the commits that have been searched, only this one can add the keys in unlocked buckets.
    if (Locker* writer = locks_.writer_of(object_id(trade.leaf, tree::header_serial))) {
      static_cast<Transaction*>(writer)->certification.parts_searched = 0;
    }
    locks_.release_reads(transaction, trade.leaf, ObjectSet(tree::header_serial));
    transactions_.search_again(transaction);
  }
  Transactions::recount(transaction);
  return true;
}

void Trades::note_key(Transaction& transaction, tree::KeyPrint key) {
  if (transactions_.absences().add(key, transaction)) transaction.pending.weight += absence_weight;
}

bool Trades::lock_keys(Transaction& transaction, const protocol::Descent& descent, Time now) {
  if (!lock_existence(transaction, descent.from, now)) return false;
  trading_of(transaction);
  for (std::size_t i = 0; i < descent.count(); ++i) {
    const tree::Key key = descent.key_at(i);
    note_key(transaction, tree::print_of(tree::bucket_serial(descent.from, key), key));
  }
  Transactions::recount(transaction);
  return true;
}

// A commit that has been searched already has locked the key's bucket in this leaf, unless it
// splits the leaf itself. Upkeep does that too, but adds no keys.
bool Trades::needs_header(PageId leaf) const {
  const Locker* writer = locks_.writer_of(object_id(leaf, tree::header_serial));
  return writer != nullptr && !static_cast<const Transaction*>(writer)->yields;
}

// N13: like any read that is disclosed, this must not take it past a writer.
bool Trades::lock_existence(Transaction& transaction, PageId root, Time now) {
  std::array existence{protocol::PageObjects{root, ObjectSet(tree::existence_serial)}};
  if (locks_.being_certified(transaction, root, existence[0].objects) ||
      locks_.overwritten(transaction, root, existence[0].objects)) {
    transactions_.make_view(
        transaction,
        {Cause::conflict, "an index that this transaction has read is being dropped; run it again"},
        now);
    return false;
  }
  transactions_.lock_reads(transaction, existence, now);
  return true;
}

bool Trades::guard_absences(Transaction& certifier, Time now) {
  if (transactions_.absences().empty())
    certifier.certification.parts_searched = certifier.parts.size();
  const std::uint64_t enough = steps_taken + settings_.steps_per_turn;
  while (certifier.certification.parts_searched < certifier.parts.size()) {
    if (steps_taken >= enough) {
      transactions_.wake_at(certifier.id(), now);
      return false;
    }
    for (const PageRedo& redo : certifier.parts[certifier.certification.parts_searched].pages()) {
      if (redo.growth > 0 && is_of_a_tree(space_, redo.page) &&
          !guard_absences(certifier, redo, now)) {
        transactions_.wake_at(certifier.id(), now + time_to_commit);
        return false;
      }
    }
    ++certifier.certification.parts_searched;
  }
  return true;
}

// False while a holder is entering the log. It takes no more locks, and if it has several parts
// it may have no number yet, so the certifier would overtake it.
bool Trades::guard_absences(Transaction& certifier, const PageRedo& redo, Time now) try {
  bool guarded = true;
  const auto guard = [&](Serial bucket, tree::Key key) {
    transactions_.absences().for_each_holder(tree::print_of(bucket, key), [&](Transaction& holder) {
      if (&holder == &certifier) return;
      if (holder.phase == Transaction::Phase::logged) {
        guarded = false;
        return;
      }
      probe<"absence guarded in a commit's bucket">();
      std::array read{protocol::PageObjects{redo.page, ObjectSet(bucket)}};
      transactions_.lock_reads(holder, read, now);
      certifier.wait.search_for_deadlock = true;
    });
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

}  // namespace strake::core
