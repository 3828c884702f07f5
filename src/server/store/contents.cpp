#include "store/contents.hpp"

#include "base/containers.hpp"

namespace strake::storage {

Contents::Contents(Disk& disk, const Root& root, const Segments& segments,
                   std::uint64_t memory_bytes)
    : file(disk, root.identity, memory_bytes),
      kept_log(disk, segments),
      index(*snapshots, file.slabs(), kept_log, kept_images),
      builder(index, file, kept_log),
      ledger(disk, root.identity.salt),
      backlog(root.replay),
      page_limit(index, backlog),
      memory_bytes_(memory_bytes),
      last_commit_(root.replay.commit) {}

void Contents::apply(Group group, bool serving) {
  // A tail that is too long for memory is read back from the log, page by page.
  tail_fits_ = tail_fits_ && (serving || memory() < memory_bytes_ / 4 * 3);
  Backlog::Entry entry{.log_bytes = group.bytes.size(), .held = serving || tail_fits_};
  // Leading parts stay in memory until their commit is absorbed, so they are weighed with that.
  for (const LogRecord& record : group.records) {
    if (const auto* part = std::get_if<PartRecord>(&record)) entry.log_bytes -= part->redo.size();
  }
  reassembler_.read(group, [&]<class Item>(const Item& item) {
    if constexpr (std::is_same_v<Item, Reassembled>) {
      // Another store admitted this redo, and indexing it will count it out again.
      if (serving && !group.through) {
        for (const auto& part : item.parts) page_limit.admit(part.redo);
      }
      commit(item, entry, serving);
    } else {
      ledger.add(item);
    }
  });

  entry.after = {last_commit_, reassembler_.resume(group.end)};
  // The cleaner may fold whatever is in the backlog, so a snapshot must never be taken before it.
  if (serving) publish();
  if (serving) entry.visible_at = file.disk().steady_now();
  backlog.add(entry);
}

void Contents::commit(const Reassembled& whole, Backlog::Entry& entry, bool serving) {
  const auto& [id, number, parts] = whole;
  // Replay may begin before commits that the checkpoint holds, for a later one's first part.
  if (!serving && number <= last_commit_) return;
  if (number != last_commit_ + 1) throw Malformed("a commit is missing before this one");
  last_commit_ = number;

  for (const auto& [part, logged, address] : parts) {
    SmallVector<PageId, 16> ids;
    for (const PageRedo& page : part.pages()) ids.push_back(page.page);
    index.warm({ids.data(), ids.size()});
    for (const PageRedo& page : part.pages()) {
      const std::uint64_t offset = page.records.data() - part.encoded().data();
      const auto size = static_cast<std::uint32_t>(page.records.size());
      Delta delta{number, {address + offset, size}, logged.part(offset, size)};
      if (!entry.held) delta = {number, LogPlace::of(address + offset, page.records)};
      note_for_revisions(page, number, entry);
      const bool crowded = index.append(page.page, std::move(delta), page.growth);
      if (crowded && serving) entry.crowded.push_back(page.page);
      entry.changes.push_back({page.page, number});
      entry.growth += page.growth;
    }
    if (serving) page_limit.indexed(part);
    if (address != parts.back().address) entry.log_bytes += part.size();
  }
  ledger.add(Receipt{{id.epoch, id.session}, id.sequence, number});
  if (serving && revisions.newest() == number) revisions.hold_until_folded(publish());
}

// Before the change is indexed.
void Contents::note_for_revisions(const PageRedo& redo, CommitNumber commit,
                                  Backlog::Entry& entry) {
  if (redo.page == revisions_page) revisions.apply(redo, commit);
  if (revisions.newest() == 0) return;
  const std::uint64_t kept = kept_by_changing(redo.page);
  revisions.note_change(redo.page, index.head(redo.page).newest, commit, kept);
  entry.growth += kept;
}

std::uint64_t Contents::kept_by_changing(PageId page) const {
  if (revisions.newest() == 0) return 0;
  const PageTable::Head head = index.head(page);
  return revisions.sees_head(page, head.newest) ? head.size_bound() : 0;
}

std::uint64_t Contents::live_bytes() const {
  return excess(file.slabs().usage().live, index.footprint().old_disk + kept_images.disk_bytes());
}

Snapshot Contents::publish() {
  // Only this thread changes `newest_`. The former state is dropped outside the lock.
  if (!newest_ || newest_->commit() != last_commit_) {
    std::optional state = snapshots->pin(last_commit_);
    const Latched held(latch_);
    newest_.swap(state);
  }
  return *newest_;
}

Snapshot Contents::newest() const {
  const Latched held(latch_);
  return *newest_;
}

std::uint64_t Contents::memory() const {
  return index.table_bytes() + index.footprint().memory + backlog.memory();
}

std::uint64_t Contents::old_version_bytes() const {
  const Footprint kept = index.footprint();
  return kept.old_memory + kept.old_disk + kept_log.bytes();
}

}  // namespace strake::storage
