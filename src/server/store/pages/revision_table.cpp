#include "store/pages/revision_table.hpp"

#include "base/codec.hpp"
#include "model/limits.hpp"

namespace strake::storage {

std::optional<CommitNumber> RevisionTable::oldest_from(CommitNumber commit) const {
  if (empty() || commit > newest_) return std::nullopt;
  const MutexLock lock(mutex_);
  const auto found = entries_.lower_bound(commit);
  return found == entries_.end() ? std::nullopt : std::optional(found->first);
}

void RevisionTable::obey(const RevisionOrder& order, CommitNumber commit) {
  const MutexLock lock(mutex_);
  if (commit <= through_) return;
  through_ = commit;
  if (const auto* dropped = std::get_if<RevisionDrop>(&order)) return drop(dropped->id);
  const auto* expiring = std::get_if<ExpiringRevision>(&order);
  add(commit, expiring != nullptr ? expiring->record : std::get<RevisionRecord>(order));
  if (expiring != nullptr) expiries_.push_back({expiring->record.revision.id, expiring->expires});
  if (expected_ > 0) --expected_;  // Recovery expects none.
}

void RevisionTable::add(CommitNumber commit, RevisionRecord record) {
  encoded_bytes_ += sizeof commit + encoded_size(record);
  entries_.emplace(commit, Entry{std::move(record), Snapshots::of_revision(commit)});
  newest_ = commit;
}

void RevisionTable::drop(std::uint32_t id) {
  const auto found =
      std::ranges::find(entries_, id, [](const auto& it) { return it.second.record.revision.id; });
  if (found == entries_.end()) return;
  const CommitNumber commit = found->first;
  Snapshots::end_revision(found->second.state);
  const RevisionRecord& record = found->second.record;
  encoded_bytes_ -= sizeof commit + encoded_size(record);
  lately_dropped_[through_] = {record.revision, commit, record.created, record.account};
  if (lately_dropped_.size() > limits::revisions) lately_dropped_.erase(lately_dropped_.begin());
  entries_.erase(found);
  std::erase_if(expiries_, [&](const RevisionExpiry& expiry) { return expiry.id == id; });
  newest_ = entries_.empty() ? 0 : entries_.rbegin()->first;
  for (auto next = shares_.begin(); next != shares_.end();) {
    const auto [sharers, share] = *next;
    if (sharers.first != commit && sharers.second != commit) {
      ++next;
      continue;
    }
    next = shares_.erase(next);
    encoded_bytes_ -= share.versions * row_bytes;
    add_share(sharers.first, sharers.second + 1, share);
  }
  dropped_ = true;
}

bool RevisionTable::add_share(CommitNumber from, CommitNumber until, Share share) {
  const auto first = entries_.lower_bound(from);
  const auto end = entries_.lower_bound(until);
  if (first == end) return false;
  Share& sum = shares_[{first->first, std::prev(end)->first}];
  sum.bytes += share.bytes;
  sum.versions += share.versions;
  encoded_bytes_ += share.versions * row_bytes;
  return true;
}

void RevisionTable::expect(unsigned count) {
  const MutexLock lock(mutex_);
  expected_ += count;
}

void RevisionTable::forget_promises() {
  const MutexLock lock(mutex_);
  promised_ = {};
  promised_bytes_ = 0;
  expected_ = 0;
}

void RevisionTable::promise(PageId page, std::uint64_t bytes) {
  const MutexLock lock(mutex_);
  if (promised_.emplace(page, bytes).second) promised_bytes_ += bytes;
}

bool RevisionTable::note_change(PageId page, CommitNumber from, CommitNumber until,
                                std::uint64_t bytes) {
  if (from >= until || (!sees_head(from) && promised_bytes_ == 0)) return false;
  const MutexLock lock(mutex_);
  if (const std::uint64_t* promised = find_in(promised_, page)) {
    promised_bytes_ -= *promised;
    promised_.erase(page);
  }
  return from != 0 && add_share(from, until, {bytes, 1});
}

RevisionList RevisionTable::list(std::optional<CommitNumber> at) const {
  RevisionList list;
  std::vector<RevisionInfo>& all = list.all;
  const MutexLock lock(mutex_);
  for (const auto& [commit, entry] : entries_) {
    all.push_back({entry.record.revision, commit, entry.record.created, entry.record.account});
  }
  list.expiries = expiries_;
  // At first each `bytes` is its difference from the one before, which may wrap.
  for (const auto& [sharers, share] : shares_) {
    const auto first = std::ranges::lower_bound(all, sharers.first, {}, &RevisionInfo::commit);
    const auto end = std::ranges::upper_bound(all, sharers.second, {}, &RevisionInfo::commit);
    list.bytes += share.bytes;
    first->bytes += share.bytes;
    if (end != all.end()) end->bytes -= share.bytes;
    if (end - first == 1) first->own_bytes += share.bytes;
  }
  for (std::size_t i = 1; i < all.size(); ++i) all[i].bytes += all[i - 1].bytes;
  if (!at || *at >= through_) return list;
  for (auto next = lately_dropped_.upper_bound(*at); next != lately_dropped_.end(); ++next) {
    all.push_back(next->second);
  }
  std::erase_if(all, [&](const RevisionInfo& info) { return info.commit > *at; });
  std::ranges::sort(all, {}, &RevisionInfo::commit);
  return list;
}

std::optional<OpenRevision> RevisionTable::open(const Revision& wanted) const {
  const MutexLock lock(mutex_);
  for (const auto& [commit, entry] : entries_) {
    const Revision& known = entry.record.revision;
    if (is_meant(wanted, known)) return OpenRevision{known.id, entry.state};
  }
  return std::nullopt;
}

SavedRevisions RevisionTable::save() const {
  const MutexLock lock(mutex_);
  SavedRevisions saved{through_};
  for (const auto& [commit, entry] : entries_) saved.revisions.push_back({commit, entry.record});
  return saved;
}

void RevisionTable::restore(SavedRevisions saved) {
  const MutexLock lock(mutex_);
  through_ = saved.through;
  entries_.clear();
  expiries_.clear();
  newest_ = encoded_bytes_ = 0;
  for (auto& [commit, record] : saved.revisions) add(commit, std::move(record));
}

std::vector<RevisionExpiry> RevisionTable::expiries() const {
  const MutexLock lock(mutex_);
  return expiries_;
}

void RevisionTable::restore(std::vector<RevisionExpiry> expiries) {
  const MutexLock lock(mutex_);
  expiries_ = std::move(expiries);
}

std::uint64_t RevisionTable::encoded_bytes() const {
  if (empty()) return 0;
  const MutexLock lock(mutex_);
  return encoded_bytes_ + (expiries_.empty() ? 0 : encoded_size(expiries_));
}

}  // namespace strake::storage
