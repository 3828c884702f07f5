#include "store/state/contents.hpp"

#include "base/containers.hpp"
#include "model/limits.hpp"
#include "store/log/writer.hpp"

namespace strake::storage {
namespace {

// The memory that indexing takes for each commit, and for each page of one, beyond the redo.
constexpr std::uint64_t index_overhead = 192;

}  // namespace

Contents::Contents(Disk& disk, const Root& root, const Segments& segments,
                   const StoreOptions& options)
    : reclaimer(std::max<std::uint64_t>(options.memory_bytes / 64, limits::mib)),
      file(disk, root.identity, options.memory_bytes),
      second_copy(disk, root.identity),
      kept_log(segments),
      index(options.memory_bytes, *snapshots, file.slabs(), kept_log, reclaimer),
      builder(index, file, second_copy, kept_log,
              [this](PageId page) { return ledger.file_of(page); }),
      ledger(disk, root.identity.salt),
      trail(disk, options.trail),
      backlog(root.replay, reclaimer),
      recent_redo(options.memory_bytes),
      page_limit(index, builder, options.importing),
      small_commit_bytes_(
          std::min<std::uint64_t>(limits::small_commit, options.memory_bytes / 128)),
      last_commit_(root.replay.commit) {}

void Contents::apply(Group& group, bool serving, bool admitted) {
  ledger.accounts().add(group);
  for (const LogRecord& record : group.records) {
    if (const auto* term = std::get_if<TermRecord>(&record)) {
      ledger.add(LoggedTerm{*term, group.end.address});
    }
  }
  Backlog::Entry entry;
  const std::uint64_t copied = reassembler_.read(group, [&]<class Item>(const Item& item) {
    if constexpr (std::is_same_v<Item, Reassembled>) {
      commit(item, group.time, entry, serving, admitted);
    } else if constexpr (std::is_same_v<Item, AccountRecord>) {
      trail.add(item);
    } else {
      ledger.add(item);
    }
  });
  indexer_.flush(entry, serving, admitted);

  entry.after = {last_commit_, reassembler_.resume(group.end)};
  const std::uint64_t unfinished = reassembler_.unfinished_bytes();
  entry.weight += group.bytes.size() + unfinished_bytes_ + copied - unfinished;
  entry.large_weight += copied;
  // The cleaner may fold whatever is in the backlog, so a snapshot must never be taken before it.
  if (serving) publish();
  const std::uint64_t growth = entry.growth;
  if (!entry.changes.empty()) entry.redo.push_back(group.bytes);
  backlog.add(std::move(entry));
  if (serving && admitted) admitted_growth -= growth;
  unfinished_bytes_ = unfinished;
}

void Contents::commit(const Reassembled& whole, trail::WallTime time, Backlog::Entry& entry,
                      bool serving, bool admitted) {
  const auto& [id, number, parts, note] = whole;
  // Replay may begin before commits that the checkpoint holds, for a later one's first part. A
  // standby whose log was damaged there is sent those commits again.
  if ((!serving || !admitted) && number <= last_commit_) return;
  if (number != last_commit_ + 1) throw Malformed("a commit is missing before this one");
  last_commit_ = number;
  recent_redo.add(number, parts.back().logged.data());

  std::uint64_t leading = 0;
  for (std::size_t i = 0; i + 1 < parts.size(); ++i) {
    leading += parts[i].redo.size();
    entry.redo.push_back(parts[i].logged);
  }
  const bool large = is_large(leading);
  if (serving && admitted && !large) small_leading_bytes -= leading;

  SmallVector<const Redo*, 4> redos;
  for (const auto& part : parts) redos.push_back(&part.redo);
  // An order applies to the pages as the commits before it left them.
  const auto order = revision_order_in(*redos.back());
  if (order || Aside::sets_aside({redos.data(), redos.size()}))
    indexer_.flush(entry, serving, admitted);
  index.aside().note(number, {redos.data(), redos.size()});
  if (order) index.revisions().obey(*order, number);
  for (const Redo* part : redos) {
    if (const PageRedo* orders = owner_redo_in(*part)) ledger.owners().obey(*orders);
  }

  for (const Reassembled::Part& each : parts) {
    const Redo& part = each.redo;
    indexer_.add(each, number, entry);
    const std::uint64_t overhead = (part.pages().size() + 1) * index_overhead;
    entry.weight += overhead;
    if (large) entry.large_weight += LogWriter::room_for(part.size()) + overhead;
  }
  trail.add(number, time, note.bytes(), {redos.data(), redos.size()}, ledger.owners());
  ledger.add(Receipt{{id.epoch, id.session}, id.sequence, number});
}

Snapshot Contents::publish() {
  // The former state is dropped outside the lock.
  if (!published() || published()->commit() != last_commit_) {
    std::optional state = snapshots->pin(last_commit_);
    const MutexLock lock(mutex_);
    newest_.swap(state);
  }
  return *published();
}

Snapshot Contents::newest() const {
  const MutexLock lock(mutex_);
  return *newest_;
}

std::uint64_t Contents::old_version_bytes() const {
  const SpaceUse kept = index.space_use();
  return kept.old_memory + kept.old_disk + kept_log.bytes();
}

}  // namespace strake::storage
