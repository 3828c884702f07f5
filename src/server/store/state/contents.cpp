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
                   std::uint64_t memory_bytes, bool importing)
    : reclaimer(std::max<std::uint64_t>(memory_bytes / 64, limits::mib)),
      file(disk, root.identity, memory_bytes),
      second_copy(disk, root.identity),
      kept_log(segments),
      index(memory_bytes, *snapshots, file.slabs(), kept_log, reclaimer),
      builder(index, file, second_copy, kept_log,
              [this](PageId page) { return ledger.file_of(page); }),
      ledger(disk, root.identity.salt),
      backlog(root.replay, reclaimer),
      page_limit(index, builder, importing),
      small_commit_bytes_(std::min<std::uint64_t>(limits::small_commit, memory_bytes / 128)),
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
      commit(item, entry, serving, admitted);
    } else {
      ledger.add(item);
    }
  });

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

void Contents::commit(const Reassembled& whole, Backlog::Entry& entry, bool serving,
                      bool admitted) {
  const auto& [id, number, parts] = whole;
  // Replay may begin before commits that the checkpoint holds, for a later one's first part. A
  // standby whose log was damaged there is sent those commits again.
  if ((!serving || !admitted) && number <= last_commit_) return;
  if (number != last_commit_ + 1) throw Malformed("a commit is missing before this one");
  last_commit_ = number;

  std::uint64_t leading = 0;
  for (std::size_t i = 0; i + 1 < parts.size(); ++i) {
    leading += parts[i].redo.size();
    entry.redo.push_back(parts[i].logged);
  }
  const bool large = is_large(leading);
  if (serving && admitted && !large) small_leading_bytes -= leading;

  SmallVector<const Redo*, 4> redos;
  for (const auto& part : parts) redos.push_back(&part.redo);
  index.aside().note(number, {redos.data(), redos.size()});
  if (const auto order = revision_order_in(*redos.back())) index.revisions().obey(*order, number);

  for (const Reassembled::Part& each : parts) {
    const Redo& part = each.redo;
    index_part(each, number, entry, serving);
    if (serving && admitted) page_limit.indexed(part);
    const std::uint64_t overhead = (part.pages().size() + 1) * index_overhead;
    entry.weight += overhead;
    if (large) entry.large_weight += LogWriter::room_for(part.size()) + overhead;
  }
  ledger.add(Receipt{{id.epoch, id.session}, id.sequence, number});
}

void Contents::index_part(const Reassembled::Part& part, CommitNumber commit, Backlog::Entry& entry,
                          bool serving) {
  const auto offset_of = [&](const PageRedo& page) -> std::size_t {
    return page.records.data() - part.redo.encoded().data();
  };
  for (std::span rest = part.redo.pages(); !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), PageIndex::warmed_together));
    rest = rest.subspan(some.size());
    warm_all(rest);
    for (const PageRedo& page : some) warm(part.logged.bytes().subspan(offset_of(page)), 8);
    index.warm_for_append(some);
    for (const PageRedo& page : some) {
      const std::size_t offset = offset_of(page);
      const auto size = static_cast<std::uint32_t>(page.records.size());
      Change change{part.logged.part(offset, size), {part.address + offset, size}};
      entry.left_behind += index.left_by_change(page.page);
      if (index.append(page.page, commit, std::move(change), page.growth) && serving) {
        builder.refresh(page.page);
      }
      entry.changes.push_back({page.page, commit});
      entry.growth += page.growth;
    }
  }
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
