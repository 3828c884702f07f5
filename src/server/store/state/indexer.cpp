#include "store/state/indexer.hpp"

#include "model/redo_record.hpp"

namespace strake::storage {
namespace {

constexpr std::size_t most_redo_warmed = 8192;
constexpr std::size_t most_pending_kept = 4096;  // Room for more is given back after use.

std::size_t offset_in(const Reassembled::Part& part, const PageRedo& redo) {
  return redo.records.data() - part.redo.encoded().data();
}

}  // namespace

void Indexer::add(const Reassembled::Part& part, CommitNumber commit, Backlog::Entry& entry) {
  warm_all(part.redo.pages(), most_redo_warmed);
  for (const PageRedo& redo : part.redo.pages()) {
    pending_.push_back({parts_.size(), commit, &redo});
    entry.changes.push_back({redo.page, commit});
    entry.growth += redo.growth;
  }
  parts_.push_back(part);  // A copy shares its PageRedos.
}

void Indexer::flush(Backlog::Entry& entry, bool serving, bool admitted) {
  for (std::span<const Pending> rest = pending_; !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), PageIndex::warmed_together));
    index(some, entry, serving, admitted);
    rest = rest.subspan(some.size());
  }
  parts_.clear();
  pending_.clear();
  if (pending_.capacity() > most_pending_kept) pending_.shrink_to_fit();
}

void Indexer::index(std::span<const Pending> changes, Backlog::Entry& entry, bool serving,
                    bool admitted) {
  SmallVector<const PageRedo*, PageIndex::warmed_together> redos;
  for (const Pending& change : changes) {
    const Reassembled::Part& part = parts_[change.part];
    const PageRedo& redo = *change.redo;
    const auto [first, last] = redo.objects.ranges().front();
    const bool one_record = first == last && redo.objects.ranges().size() == 1;
    warm(part.logged.bytes().subspan(offset_in(part, redo), redo.records.size()),
         one_record ? RedoRecord::header_size : most_redo_warmed);
    page_limit_.warm(redo.page);
    redos.push_back(change.redo);
  }
  index_.warm_for_append({redos.data(), redos.size()});

  for (const Pending& change : changes) {
    const Reassembled::Part& part = parts_[change.part];
    const PageRedo& redo = *change.redo;
    const std::size_t offset = offset_in(part, redo);
    const auto size = static_cast<std::uint32_t>(redo.records.size());
    entry.left_behind += index_.left_by_change(redo.page);
    if (const PageTable::Head head = index_.head(redo.page); !head.dirty) {
      entry.dirtied += std::max<std::uint64_t>(head.size_bound(), redo.growth);
    }
    Change logged{part.logged.part(offset, size), {part.address + offset, size}};
    if (index_.append(redo, change.commit, std::move(logged)) && serving) {
      builder_.refresh(redo.page);
    }
    if (serving && admitted) page_limit_.indexed(redo);
  }
}

}  // namespace strake::storage
