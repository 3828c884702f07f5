#include "store/trail/index.hpp"

#include <fmt/format.h>

namespace strake::trail {
namespace {

constexpr std::size_t leaves_per_write = 16;

// A Posting, as its differences from the one before it in its leaf.
struct PackedPosting {
  static constexpr bool compact = true;
  static constexpr std::size_t most_bytes = 20;

  std::uint32_t page_rise = 0;
  std::uint32_t stretch = 0;
  std::uint32_t first = 0;
  std::uint32_t more = 0;

  [[nodiscard]] static PackedPosting of(const Posting& posting, const Posting& previous) {
    const PageId rise = posting.page - previous.page;
    return {rise, posting.stretch - (rise == 0 ? previous.stretch : 0), posting.first,
            posting.last - posting.first};
  }
  [[nodiscard]] Posting after(const Posting& previous) const {
    return {previous.page + page_rise, stretch + (page_rise == 0 ? previous.stretch : 0), first,
            first + more};
  }
};

Bytes sound_payload(Bytes frame, const IndexName& name, std::uint32_t leaf) {
  const auto payload = storage::unseal(frame, name.seed(leaf));
  if (!payload) throw Corrupt(name.text() + " is damaged");
  return *payload;
}

}  // namespace

std::string IndexName::text() const {
  return fmt::format("{}{:x}-{:x}-{:x}-{:x}", index_prefix, volume, first, end, leaves);
}

std::optional<IndexName> IndexName::parse(const std::string& file) {
  const std::vector<std::uint64_t> fields = numbers_in(file, index_prefix);
  if (fields.size() != 4) return std::nullopt;
  const IndexName name{fields[0], static_cast<Stretch>(fields[1]), static_cast<Stretch>(fields[2]),
                       static_cast<std::uint32_t>(fields[3])};
  return name.first < name.end && name.text() == file ? std::optional(name) : std::nullopt;
}

std::shared_ptr<const IndexSummary> Index::summary(File& file) {
  if (const MutexLock lock(mutex_); summary_) return summary_;
  const std::uint64_t offset = std::uint64_t{name_.leaves} * leaf_bytes;
  storage::Blocks memory;
  const Bytes frame =
      memory.read(file, offset, std::max(storage::excess(bytes_, offset), block_size));
  auto found = std::make_shared<const IndexSummary>(
      decode<IndexSummary>(sound_payload(frame, name_, name_.leaves)));
  const MutexLock lock(mutex_);
  return summary_ = std::move(found);
}

std::vector<Posting> Index::leaf(File& file, std::uint32_t number) const {
  storage::Blocks memory;
  const Bytes frame = memory.read(file, std::uint64_t{number} * leaf_bytes, leaf_bytes);
  std::vector<Posting> postings;
  postings.reserve(leaf_bytes / 4);
  Posting posting;
  for (Decoder decoder(sound_payload(frame, name_, number)); !decoder.done();) {
    postings.push_back(posting = decoder.get<PackedPosting>().after(posting));
  }
  return postings;
}

std::vector<Stretch> Index::find(Disk& disk, ObjectId id, std::optional<Mark> limit) {
  const auto file = storage::open_existing(disk, name_.text());
  const auto known = summary(*file);
  std::vector<Stretch> found = known->doubtful;
  if (limit && known->through < *limit) {
    for (Stretch stretch = known->through_in; stretch < name_.end; ++stretch)
      found.push_back(stretch);
  }
  // The page's postings may begin in the leaf before the first that begins with it.
  const std::vector<PageId>& pages = known->first_pages;
  const auto [low, high] = std::ranges::equal_range(pages, page_of(id));
  for (auto number = storage::excess(low - pages.begin(), 1);
       std::cmp_less(number, high - pages.begin()); ++number) {
    for (const auto [page, stretch, first, last] :
         leaf(*file, static_cast<std::uint32_t>(number))) {
      if (page == page_of(id) && first <= serial_of(id) && serial_of(id) <= last)
        found.push_back(stretch);
    }
  }
  return found;
}

IndexWriter::IndexWriter(Disk& disk, IndexName name)
    : disk_(disk), name_(name), batch_(memory_.get(leaves_per_write * Index::leaf_bytes)) {
  if (disk.open(index_draft)) disk.remove(index_draft);
  file_ = disk.create(index_draft);
}

void IndexWriter::add(const Posting& posting) {
  constexpr std::size_t most =
      Index::leaf_bytes - storage::frame_header - PackedPosting::most_bytes;
  if (leaf_size_ > most) end_leaf();
  if (leaf_size_ == 0) first_pages_.push_back(posting.page);
  const auto room = batch_.subspan(batched_ + storage::frame_header + leaf_size_);
  leaf_size_ += *encode_within(room, PackedPosting::of(posting, previous_));
  previous_ = posting;
}

void IndexWriter::end_leaf() {
  storage::seal(batch_.subspan(batched_, Index::leaf_bytes), leaf_size_, name_.seed(name_.leaves));
  ++name_.leaves;
  leaf_size_ = 0;
  previous_ = {};
  batched_ += Index::leaf_bytes;
  if (batched_ == batch_.size()) write(batch_.first(std::exchange(batched_, 0)));
}

void IndexWriter::write(Bytes bytes) {
  if (!file_ || bytes.empty()) return;
  if (!file_->reserve(written_ + bytes.size())) {
    file_.reset();
    return disk_.remove(index_draft);
  }
  file_->write(written_, bytes);
  written_ += bytes.size();
}

std::shared_ptr<Index> IndexWriter::finish(IndexSummary summary) {
  if (leaf_size_ > 0) end_leaf();
  write(batch_.first(batched_));
  summary.first_pages = std::move(first_pages_);
  write(storage::seal(memory_, summary, name_.seed(name_.leaves)));
  if (!file_) return nullptr;
  file_->force();
  if (!disk_.rename(index_draft, name_.text())) return nullptr;
  return std::make_shared<Index>(name_, written_);
}

}  // namespace strake::trail
