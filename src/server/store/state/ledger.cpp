#include "store/state/ledger.hpp"

#include "base/codec.hpp"
#include "base/steps.hpp"

namespace strake::storage {

void SessionVerdicts::note(CommitNumber commit) {
  first_commit = first_commit == 0 ? commit : std::min(first_commit, commit);
  last_commit = std::max(last_commit, commit);
}

void SessionVerdicts::add(std::uint64_t sequence, CommitNumber commit) {
  note(commit);
  auto range = std::ranges::lower_bound(ranges, sequence, {}, &Range::last);
  if (range != ranges.end() && range->first <= sequence) return;
  steps_taken += static_cast<std::uint64_t>(ranges.end() - range);
  const bool joins_next = range != ranges.end() && range->first - 1 == sequence;
  const bool joins_previous = range != ranges.begin() && std::prev(range)->last + 1 == sequence;
  if (joins_previous) std::prev(range)->last = joins_next ? range->last : sequence;
  if (joins_next) range->first = sequence;
  if (joins_previous && joins_next) ranges.erase(range);
  if (!joins_previous && !joins_next) ranges.insert(range, {sequence, sequence});
}

bool SessionVerdicts::contains(std::uint64_t sequence) const {
  const auto range = std::ranges::lower_bound(ranges, sequence, {}, &Range::last);
  return range != ranges.end() && range->first <= sequence;
}

Ledger::Ledger(Disk& disk, std::uint64_t salt)
    : salt_(salt),
      extents_{{tree_file, system_pages}, {chunk_file, system_pages}},
      receipts_(disk, salt) {
  for (ExtentIndex index = 0; index < system_files; ++index)
    owners_.note_extent(index, extents_[index]);
}

void Ledger::add(const Receipt& receipt) {
  const MutexLock lock(mutex_);
  Session*& session = shortcuts_[receipt.session.session % shortcuts_.size()];
  if (session == nullptr || session->first != receipt.session) {
    session = &*sessions_.try_emplace(receipt.session).first;
  }
  SessionVerdicts& verdicts = session->second;
  const std::uint64_t ordinal = sequences::ordinal(receipt.session.session, receipt.sequence);
  SessionVerdicts block{packed_.block_for(receipt.session, ordinal)};
  SessionVerdicts& home = block.ranges.empty() ? verdicts : block;
  ranges_ -= home.ranges.size();
  home.add(ordinal, receipt.commit);
  ranges_ += home.ranges.size();
  if (&home == &block) {
    packed_.replace(receipt.session, block.ranges);
    verdicts.note(receipt.commit);
  }
  pack_older(receipt.session, verdicts);
  receipts_.add(receipt);
}

void Ledger::pack_older(SessionKey key, SessionVerdicts& verdicts) {
  constexpr std::size_t most_unpacked = 4;
  auto& ranges = verdicts.ranges;
  if (ranges.size() <= most_unpacked) return;
  packed_.append(key, std::span(ranges).first(ranges.size() - 1));
  ranges = std::vector{ranges.back()};
}

void Ledger::add(const ExtentRecord& record) {
  const MutexLock lock(mutex_);
  if (record.index > extents_.size()) throw Malformed("an extent is missing before this one");
  if (record.index == extents_.size()) extents_.emplace_back();
  owners_.note_extent(record.index, record.extent);
  if (std::exchange(extents_[record.index], record.extent) != record.extent) {
    changed_extents_[record.index] = record.extent;
  }
}

void Ledger::add(const EpochRecord& record) {
  const MutexLock lock(mutex_);
  if (record.index == epochs_.size()) epochs_.push_back(record.epoch);
}

void Ledger::add(const LoggedTerm& term) {
  const MutexLock lock(mutex_);
  if (term.end > term_.end) term_ = term;
}

LoggedTerm Ledger::term() const {
  const MutexLock lock(mutex_);
  return term_;
}

void Ledger::restore(SessionRecord record) {
  const MutexLock lock(mutex_);
  const auto [session, added] = sessions_.try_emplace(record.key, std::move(record.verdicts));
  if (!added) throw Malformed("a session is listed twice");
  ranges_ += session->second.ranges.size();
  pack_older(record.key, session->second);
}

Verdict Ledger::verdict(const TransactionId& id) {
  const SessionKey key{id.epoch, id.session};
  MutexLock lock(mutex_);
  const auto found = sessions_.find(key);
  if (found == sessions_.end()) return {Outcome::aborted};
  const SessionVerdicts& newest = found->second;
  const auto is_kept = [&](std::uint64_t number) STRAKE_REQUIRES(mutex_) {
    return newest.contains(number) ||
           SessionVerdicts{packed_.block_for(key, number)}.contains(number);
  };
  // Release 0.3.0 kept the random bits too. A whole keyed sequence is a later id's ordinal.
  const bool committed = is_kept(sequences::ordinal(id.session, id.sequence)) ||
                         (!sequences::is_keyed(id.sequence) && is_kept(id.sequence));
  if (!committed) return {Outcome::aborted};
  const CommitNumber first = found->second.first_commit;
  const CommitNumber last = found->second.last_commit;
  lock.unlock();
  // The verdict does not rest on the receipts, which only add its number.
  try {
    return {Outcome::committed, receipts_.find(key, id.sequence, first, last)};
  } catch (const Corrupt&) {
    return {Outcome::committed};
  } catch (const DiskError&) {
    return {Outcome::committed};
  }
}

bool Ledger::may_have_issued(const TransactionId& id) const {
  if (sequences::is_keyed(id.sequence)) {
    return sequences::was_issued(id_key({id.epoch, id.session}), id.sequence);
  }
  // No earlier release runs after this one. It has the last epoch, and any with a keyed verdict.
  const MutexLock lock(mutex_);
  for (const Epoch& epoch : epochs_) {
    const auto first = sessions_.lower_bound({epoch.id, 0});
    const bool has_keyed_verdict = first != sessions_.end() && first->first.epoch == epoch.id &&
                                   !first->second.ranges.empty() &&
                                   sequences::is_keyed(first->second.ranges.back().last);
    if (has_keyed_verdict) return false;
    if (epoch.id == id.epoch) return epoch.id != epochs_.back().id;
  }
  return false;
}

std::vector<Epoch> Ledger::epochs() const {
  const MutexLock lock(mutex_);
  return epochs_;
}

std::vector<Extent> Ledger::extents() const {
  const MutexLock lock(mutex_);
  return extents_;
}

bool Ledger::has_extent(ExtentIndex index) const {
  const MutexLock lock(mutex_);
  return index < extents_.size();
}

std::optional<FileId> Ledger::file_of(PageId page) const {
  const MutexLock lock(mutex_);
  const ExtentIndex index = extent_of(page);
  if (index >= extents_.size() || page % extent_pages >= extents_[index].pages) return std::nullopt;
  return extents_[index].file;
}

std::uint64_t Ledger::encoded_bytes() const {
  const std::uint64_t filed = receipts_.filed_through();
  const std::uint64_t receipts = (receipts_.newest() - filed) * sizeof(Receipt) +
                                 receipts_.files().size() * sizeof(ReceiptFile);
  const MutexLock lock(mutex_);
  return receipts + accounts_.encoded_bytes() + owners_.encoded_bytes() +
         epochs_.size() * sizeof(EpochRecord) + extents_.size() * sizeof(ExtentRecord) +
         sessions_.size() * encoded_size(SessionRecord{}) +
         ranges_ * sizeof(SessionVerdicts::Range);
}

std::map<ExtentIndex, Extent> Ledger::take_changed_extents() {
  const MutexLock lock(mutex_);
  return std::exchange(changed_extents_, {});
}

std::vector<SessionRecord> Ledger::sessions_after(std::optional<SessionKey> key) const {
  constexpr std::size_t ranges_per_step = 4096;
  std::vector<SessionRecord> records;
  std::size_t ranges = 0;
  const MutexLock lock(mutex_);
  for (auto session = key ? sessions_.upper_bound(*key) : sessions_.begin();
       session != sessions_.end() && ranges < ranges_per_step; ++session) {
    SessionVerdicts whole = session->second;
    auto all = packed_.all(session->first);
    all.insert(all.end(), whole.ranges.begin(), whole.ranges.end());
    whole.ranges.clear();
    for (const SequenceRange range : all) {  // Those of two blocks may touch.
      if (!whole.ranges.empty() && whole.ranges.back().last + 1 == range.first) {
        whole.ranges.back().last = range.last;
      } else {
        whole.ranges.push_back(range);
      }
    }
    ranges += whole.ranges.size();
    records.push_back({session->first, std::move(whole)});
  }
  return records;
}

}  // namespace strake::storage
