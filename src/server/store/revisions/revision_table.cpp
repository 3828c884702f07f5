#include "store/revisions/revision_table.hpp"

#include "base/probe.hpp"

namespace strake::storage {

void RevisionTable::apply(const PageRedo& redo, CommitNumber commit) {
  const Page put = apply_redo({}, {&redo.records, 1});
  const Latched held(latch_);
  if (commit <= through_) return;
  through_ = commit;
  for (auto& [made, revision] : revisions_) {
    if (!redo.objects.contains(revision.serial)) continue;
    if (!std::exchange(revision.dropped, true)) ++dropped_;
  }
  if (auto record = put.count() == 1 ? RevisionRecord::read(put[0]) : std::nullopt) {
    revisions_.emplace(commit, Revision{put[0].serial, std::move(*record)});
    note_newest();
  }
}

void RevisionTable::hold_until_folded(Snapshot state) {
  const Latched held(latch_);
  unfolded_.push_back(std::move(state));
}

void RevisionTable::note_folded(CommitNumber through) {
  const Latched held(latch_);
  std::erase_if(unfolded_, [&](const Snapshot& state) { return state.commit() <= through; });
}

void RevisionTable::note_newest() { newest_ = revisions_.empty() ? 0 : revisions_.rbegin()->first; }

void RevisionTable::note_change(PageId page, CommitNumber from, CommitNumber until,
                                std::uint64_t bytes) {
  if (from >= until || !sees_head(page, from)) return;
  const Latched held(latch_);
  const auto first = revisions_.lower_bound(from);
  const auto end = revisions_.lower_bound(until);
  if (first == end) return;
  auto& [last, revision] = *std::prev(end);
  revision.changed.add(page);
  if (bytes > 0) bytes_[{first->first, last}] += bytes;
}

SmallVector<CommitNumber, 4> RevisionTable::seeing(PageId page, CommitNumber from,
                                                   CommitNumber until) const {
  SmallVector<CommitNumber, 4> commits;
  if (!sees_head(page, from)) return commits;
  const Latched held(latch_);
  for (auto next = revisions_.lower_bound(from); next != revisions_.end() && next->first < until;
       ++next) {
    commits.push_back(next->first);
  }
  return commits;
}

std::optional<CommitNumber> RevisionTable::oldest_from(CommitNumber commit) const {
  if (commit > newest_) return std::nullopt;
  const Latched held(latch_);
  const auto found = revisions_.lower_bound(commit);
  return found == revisions_.end() ? std::nullopt : std::optional(found->first);
}

RevisionList RevisionTable::list() const {
  RevisionList list;
  auto& entries = list.entries;
  const Latched held(latch_);
  for (const auto& [commit, revision] : revisions_) {
    if (!revision.dropped) entries.push_back({revision.serial, commit, revision.record});
  }
  // At first each `bytes` is its difference from the one before, which may wrap.
  for (const auto& [sharers, bytes] : bytes_) {
    const auto first = std::ranges::lower_bound(entries, sharers.first, {}, &RevisionEntry::commit);
    const auto end = std::ranges::upper_bound(entries, sharers.second, {}, &RevisionEntry::commit);
    if (first == end) continue;
    list.space.bytes += bytes;
    first->bytes += bytes;
    if (end != entries.end()) end->bytes -= bytes;
    if (end - first == 1) first->own_bytes += bytes;
  }
  for (std::size_t i = 1; i < entries.size(); ++i) entries[i].bytes += entries[i - 1].bytes;
  return list;
}

std::optional<OpenRevision> RevisionTable::open(const RevisionName& name) const {
  const Latched held(latch_);
  for (const auto& [commit, revision] : revisions_) {
    if (!revision.dropped && name.names(revision.serial, revision.record)) {
      return OpenRevision{revision.serial, {commit, revision.pin}};
    }
  }
  return std::nullopt;
}

std::optional<std::vector<PageId>> RevisionTable::changed_pages(CommitNumber from, CommitNumber to,
                                                                PageId first,
                                                                std::size_t most) const {
  std::vector<const PageSet*> sets;
  const Latched held(latch_);
  if (!revisions_.contains(from)) return std::nullopt;
  for (auto next = revisions_.lower_bound(from); next != revisions_.end() && next->first < to;
       ++next) {
    sets.push_back(&next->second.changed);
  }
  return PageSet::lowest(sets, first, most);
}

std::vector<PageId> RevisionTable::take_released(bool expire_readers, std::size_t count) {
  const Latched held(latch_);
  for (auto next = revisions_.begin(); dropped_ > 0 && next != revisions_.end();) {
    // Only open() makes a first copy of the pin, so a dropped revision gains no readers from none.
    const Revision& revision = next->second;
    const bool goes = revision.dropped && (expire_readers || revision.pin.use_count() == 1);
    next = goes ? remove(next) : std::next(next);
  }
  if (released_.empty()) return {};
  std::vector<PageId> pages = released_.front().take(count);
  if (released_.front().empty()) released_.pop_front();
  return pages;
}

RevisionTable::Revisions::iterator RevisionTable::remove(Revisions::iterator revision) {
  probe<"revision removed">();
  const CommitNumber commit = revision->first;
  revision->second.pin->expired = true;
  PageSet changed = std::move(revision->second.changed);
  const auto later = revisions_.erase(revision);
  std::erase_if(unfolded_, [&](const Snapshot& state) { return state.commit() == commit; });
  --dropped_;
  note_newest();
  if (later != revisions_.begin()) std::prev(later)->second.changed.add(changed);
  if (!changed.empty()) released_.push_back(std::move(changed));

  std::vector<std::pair<Sharers, std::uint64_t>> narrowed;
  std::erase_if(bytes_, [&](const auto& share) {
    const auto [first, last] = share.first;
    if (first == commit && last > commit) narrowed.push_back({{later->first, last}, share.second});
    if (last == commit && first < commit) {
      narrowed.push_back({{first, std::prev(later)->first}, share.second});
    }
    return first == commit || last == commit;
  });
  for (const auto& [sharers, bytes] : narrowed) bytes_[sharers] += bytes;
  return later;
}

SavedRevisions RevisionTable::save() const {
  const Latched held(latch_);
  SavedRevisions saved{through_};
  for (const auto& [commit, revision] : revisions_) {
    if (!revision.dropped) saved.revisions.push_back({revision.serial, commit, revision.record});
  }
  return saved;
}

void RevisionTable::restore(SavedRevisions saved) {
  const Latched held(latch_);
  through_ = saved.through;
  revisions_.clear();
  for (auto& [serial, commit, record] : saved.revisions) {
    revisions_.emplace(commit, Revision{serial, std::move(record)});
  }
  note_newest();
}

}  // namespace strake::storage
