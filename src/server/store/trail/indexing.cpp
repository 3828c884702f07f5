#include "store/trail/indexing.hpp"

#include <deque>

namespace strake::trail {
namespace {

constexpr std::size_t postings_per_merging_step = 1 << 18;
// A larger entry gets one posting for each page, so that sorting takes little memory.
constexpr std::size_t most_bytes_indexed_exactly = 256 << 10;

// There are about a million. In small blocks they fit into the heap's holes. An array would need
// fresh memory each time, for which the heap would split its huge pages (journal/341).
using Postings = std::deque<Posting>;

std::uint64_t page_and_stretch(const Posting& posting) {
  return std::uint64_t{posting.page} << 32 | posting.stretch;
}

// It is stable, so each page's stretches stay in order. Boost's spreadsort took a third of
// the trail's time (journal/210). Each pass frees as much as it allocates, as it goes.
std::vector<Postings> sort_by_page(Postings postings) {
  constexpr unsigned digit_bits = 9;
  std::uint64_t highest = 0;
  for (const Posting& posting : postings) highest = std::max<std::uint64_t>(highest, posting.page);
  std::vector<Postings> buckets;
  buckets.push_back(std::move(postings));
  for (unsigned shift = 0; highest >> shift != 0; shift += digit_bits) {
    for (Postings& from : std::exchange(buckets, std::vector<Postings>(1U << digit_bits))) {
      for (; !from.empty(); from.pop_front()) {
        buckets[(from.front().page >> shift) % (1U << digit_bits)].push_back(from.front());
      }
    }
  }
  return buckets;
}

// A busy object thus takes one posting for each stretch, however many of its entries name it.
void add_joined(Postings& postings, IndexWriter& writer) {
  for (auto next = postings.begin(); next != postings.end();) {
    const std::uint64_t key = page_and_stretch(*next);
    const auto end = std::find_if(next, postings.end(), [&](const Posting& posting) {
      return page_and_stretch(posting) != key;
    });
    if (std::next(next) != end) std::ranges::sort(next, end, {}, &Posting::first);
    Posting joined = *next;
    while (++next != end) {
      if (next->first > std::uint64_t{joined.last} + 1) writer.add(std::exchange(joined, *next));
      joined.last = std::max(joined.last, next->last);
    }
    writer.add(joined);
  }
}

void add_postings(const PackedEntry& entry, Stretch stretch, Postings& postings) {
  const bool is_wide = entry.items.size() > most_bytes_indexed_exactly;
  const std::size_t earlier = postings.size();
  entry.for_each_item([&](const Item& item) {
    if (!item.is_of_objects()) return;
    const Posting posting =
        item.kind == Item::Kind::objects
            ? Posting{item.page, stretch, item.first, item.last}
            : Posting{item.page, stretch, 0, std::numeric_limits<Serial>::max()};
    if (is_wide && postings.size() > earlier && postings.back().page == item.page) {
      postings.back().last = std::max(postings.back().last, posting.last);
    } else {
      postings.push_back(posting);
    }
  });
}

}  // namespace

BuiltIndex build_index(Disk& disk, const Volume& volume, Mark limit, Stretch end) {
  const Stretch first = volume.indexed();
  Postings postings;
  IndexSummary summary;
  BuiltIndex built;
  try {
    VolumeReader reader(disk, volume, limit);
    reader.seek(first * stretch_blocks, end * stretch_blocks);
    summary.through = reader.passed();
    for (auto next = reader.next(); !std::holds_alternative<VolumeReader::End>(next);
         next = reader.next()) {
      const Stretch stretch = reader.entry_block() / stretch_blocks;
      if (const auto* gap = std::get_if<Gap>(&next)) {
        built.gap = *gap;
        const Stretch last = std::min(reader.block() / stretch_blocks, end - 1);
        for (Stretch lost = stretch; lost <= last; ++lost) summary.doubtful.push_back(lost);
        continue;
      }
      const auto& entry = std::get<PackedEntry>(next);
      summary.through = entry.mark;
      add_postings(entry, stretch, postings);
    }
    summary.through_in = reader.entry_block() / stretch_blocks;
  } catch (const DiskError&) {
    return built;
  }
  IndexWriter writer(disk, {volume.name.id, first, end});
  for (Postings& bucket : sort_by_page(std::move(postings))) add_joined(bucket, writer);
  built.index = writer.finish(std::move(summary));
  return built;
}

IndexMerger::IndexMerger(Disk& disk, std::span<const std::shared_ptr<Index>> indexes)
    : disk_(disk), writer_(disk, {indexes.front()->name().volume, 0, indexes.back()->name().end}) {
  for (const std::shared_ptr<Index>& index : indexes) {
    sources_.push_back({index});
    queue(static_cast<std::uint32_t>(sources_.size() - 1));
  }
}

bool IndexMerger::refill(Source& source) try {
  if (source.taken < source.postings.size()) return true;
  if (!source.file) {
    source.file = storage::open_existing(disk_, source.index->name().text());
    const auto own = source.index->summary(*source.file);
    // The last may have been made of blocks that lie past the volume's limit.
    if (own->through > summary_.through) summary_.through_in = own->through_in;
    summary_.through = std::max(summary_.through, own->through);
    summary_.doubtful.insert(summary_.doubtful.end(), own->doubtful.begin(), own->doubtful.end());
  }
  if (source.next_leaf == source.index->name().leaves) return false;
  source.postings = source.index->leaf(*source.file, source.next_leaf++);
  source.taken = 0;
  return true;
} catch (const Error&) {
  source.index->damaged = failed_ = true;
  return false;
}

void IndexMerger::queue(std::uint32_t source) {
  Source& next = sources_[source];
  if (!refill(next)) return;
  heap_.push_back(std::uint64_t{next.postings[next.taken].page} << 32 | source);
  std::ranges::push_heap(heap_, std::greater());
}

bool IndexMerger::step() {
  for (std::size_t done = 0; done < postings_per_merging_step && !heap_.empty() && !failed_;) {
    std::ranges::pop_heap(heap_, std::greater());
    const auto page = static_cast<PageId>(heap_.back() >> 32);
    const auto place = static_cast<std::uint32_t>(heap_.back());
    heap_.pop_back();
    Source& source = sources_[place];
    for (; source.taken < source.postings.size() && source.postings[source.taken].page == page;
         ++source.taken, ++done) {
      writer_.add(source.postings[source.taken]);
    }
    queue(place);
  }
  return !heap_.empty() && !failed_;
}

std::shared_ptr<Index> IndexMerger::finish() {
  return failed_ ? nullptr : writer_.finish(std::move(summary_));
}

}  // namespace strake::trail
