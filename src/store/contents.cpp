#include "store/contents.hpp"

namespace strake::storage {
namespace {

// The memory that indexing takes for each commit, and for each page of one, beyond the redo.
constexpr std::uint64_t index_overhead = 192;

}  // namespace

Contents::Contents(Disk& disk, const Root& root, std::uint64_t memory_bytes)
    : file(disk, root.identity, memory_bytes),
      index(memory_bytes, *snapshots, file.slabs()),
      builder(index, file),
      ledger(disk, root.identity.salt),
      backlog(root.replay),
      page_limit(index, builder),
      last_commit_(root.replay.commit) {}

void Contents::apply(Group group, bool serving) {
  Backlog::Entry entry;
  for (LogRecord& record : group.records) {
    if (auto* part = std::get_if<PartRecord>(&record)) {
      unfinished_.add(std::move(*part), group.begin);
    } else if (auto* last = std::get_if<CommitRecord>(&record)) {
      commit(std::move(*last), entry, serving);
    } else if (const auto* extent = std::get_if<ExtentRecord>(&record)) {
      ledger.add(*extent);
    } else {
      ledger.add(std::get<EpochRecord>(record));
      unfinished_.clear();
    }
  }

  entry.after = {last_commit_, unfinished_.resume(group.end)};
  entry.weight = std::max(entry.weight, group.end.address - group.begin.address);
  // The cleaner may fold whatever is in the backlog, so a snapshot must never be taken before it.
  if (serving) publish();
  backlog.add(entry);
}

void Contents::commit(CommitRecord record, Backlog::Entry& entry, bool serving) {
  const auto leading = unfinished_.take(record.id);
  // Replay may begin before commits that the checkpoint holds, for a later one's first part.
  if (!serving && record.commit <= last_commit_) return;
  if (record.commit != last_commit_ + 1) throw Malformed("a commit is missing before this one");
  last_commit_ = record.commit;

  const auto index_part = [&](const Redo& part) {
    for (const PageRedo& page : part.pages()) {
      if (index.append(record.commit, page) && serving) builder.refresh(page.page);
      entry.changes.push_back({page.page, record.commit});
      entry.growth += page.growth;
    }
    if (serving) page_limit.indexed(part);
    entry.weight += part.size() + (part.pages().size() + 1) * index_overhead;
  };
  std::ranges::for_each(leading, index_part);
  index_part(record.redo);
  ledger.add(Receipt{{record.id.epoch, record.id.session}, record.id.sequence, record.commit});
}

Snapshot Contents::publish() {
  // Only this thread changes `newest_`. The former state is dropped outside the lock.
  if (!newest_ || newest_->commit() != last_commit_) {
    std::optional state = snapshots->pin(last_commit_);
    const std::lock_guard lock(mutex_);
    newest_.swap(state);
  }
  return *newest_;
}

Snapshot Contents::newest() const {
  const std::lock_guard lock(mutex_);
  return *newest_;
}

}  // namespace strake::storage
