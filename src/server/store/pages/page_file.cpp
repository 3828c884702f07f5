#include "store/pages/page_file.hpp"

#include <array>
#include <bit>
#include <deque>

#include <fmt/format.h>

#include "base/probe.hpp"
#include "store/disk/joined_reads.hpp"

namespace strake::storage {
namespace {

// An image is a frame that holds u32 page, u64 commit and the page's bytes.
constexpr std::size_t image_header = sizeof(PageId) + sizeof(CommitNumber);
constexpr std::uint64_t most_slabs_per_growth = 16;
constexpr int failures_in_an_outage = 3;  // Each may take long.

void encode_image(std::span<std::byte> frame, const Image& image, std::uint64_t salt) {
  std::byte* payload = frame.data() + frame_header;
  store(payload, image.id);
  store(payload + sizeof image.id, image.commit);
  copy_bytes(image.page.encoded().bytes(), payload + image_header);
  seal(frame, image_header + image.page.size(), salt);
}

struct StoredImage {
  PageId id;
  CommitNumber commit;
  Bytes bytes;
  [[nodiscard]] Page page() const { return Page::parse(Buffer::copy(bytes)); }
};

std::optional<StoredImage> decode_image(Bytes frame, std::uint64_t salt) {
  if (frame_size(frame) <= frame_header + image_header) return std::nullopt;
  const auto payload = unseal(frame, salt);
  if (!payload) return std::nullopt;
  return StoredImage{load<PageId>(payload->data()),
                     load<CommitNumber>(payload->data() + sizeof(PageId)),
                     payload->subspan(image_header)};
}

}  // namespace

PageFile::PageFile(Disk& disk, const Identity& identity, std::uint64_t memory_bytes)
    : disk_(disk),
      identity_(identity),
      file_(open_existing(disk, name)),
      size_found_(round_down(file_->size(), identity.slab_bytes)),
      slabs_(identity.slab_bytes, size_found_, 2 * memory_bytes / identity.slab_bytes) {}

void PageFile::restore(Location location) {
  if (location.size() == 0) return;
  size_needed_ = std::max(size_needed_, round_up(location.end(), identity_.slab_bytes));
  if (location.end() <= size_found_) slabs_.restore(location);
}

void PageFile::finish_restoring() {
  if (size_needed_ > size_found_) {
    storage::report_damage(disk_, name, file_->size(), "it ends before its last page");
  }
  slabs_.finish_restoring();
}

bool PageFile::lengthen() {
  if (!file_->reserve(size_needed_)) return false;
  file_->force();
  return true;
}

std::vector<std::optional<Page>> PageFile::read(std::span<const ImageAddress> addresses,
                                                Retry retry, Untried* untried) {
  std::vector<Stretch> stretches;
  std::vector<std::size_t> asked;  // For each of those, its address and its turn.
  std::deque<SlowFailures::Turn> turns;
  for (const auto& [id, commit, location] : addresses) {
    if (turns.emplace_back(slow_failures_, std::pair(location.bits(), commit), retry).granted()) {
      stretches.push_back({location.offset(), location.size()});
      asked.push_back(turns.size() - 1);
    } else if (untried != nullptr) {
      untried->insert(id);
    }
  }
  std::vector<std::optional<Page>> pages(addresses.size());
  if (asked.empty()) return pages;

  const JoinedReads reads(stretches);
  const auto decode = [&](std::size_t i) {
    const auto& [id, commit, location] = addresses[asked[i]];
    const auto frame =
        reads.each()[i].into.subspan(location.offset() % block_size, location.size());
    const auto image = decode_image(frame, identity_.salt);
    if (image && image->id == id && image->commit == commit) pages[asked[i]] = image->page();
  };
  const Time began = disk_.steady_now();
  const bool read_together = asked.size() > 1 && try_read(reads.joined());
  // Neighbours share memory, so each is decoded before a read that fails can spoil it.
  for (std::size_t i = 0; !read_together && i < asked.size(); ++i) {
    const Time tried = disk_.steady_now();
    if (try_read(reads.each().subspan(i, 1))) {
      decode(i);
    } else if (disk_.steady_now() - tried >= SlowFailures::slow) {
      turns[asked[i]].failed_slowly(disk_works());
    }
  }
  read_delay_.note(disk_.steady_now() - began, asked.size());
  for (std::size_t i = 0; read_together && i < asked.size(); ++i) decode(i);
  return pages;
}

std::optional<Page> PageFile::read_again(const ImageAddress& address) {
  require_working_disk();
  // One that is known to be slow to fail has met that rule already.
  auto page = std::move(read({&address, 1}, Retry::no).front());
  // Or the start of another outage would pass for damage.
  if (!page && !require_working_disk()) {
    // With nothing to show that the disk works, only what can be read may count as damaged.
    const Location at = address.location;
    std::ignore = Blocks().read(*file_, round_down(at.offset()),
                                Stretch{at.offset(), at.size()}.blocks_spanned());
  }
  return page;
}

bool PageFile::try_read(std::span<const File::Read> reads) {
  try {
    file_->read(reads);
    return true;
  } catch (const DiskError&) {
    probe<"page file unreadable">();
    return false;
  }
}

// Zeros prove nothing: a file system answers for a hole or an unwritten extent without the disk.
// Nor does a block from a cache. A slab fills from its start, and the lowest are used first.
bool PageFile::require_working_disk() {
  const std::uint64_t first = slabs_.next_in_use(0).value_or(0) * identity_.slab_bytes;
  std::vector offsets{first};
  for (auto at = std::bit_floor(excess(slabs_.usage().file, 1)); at >= block_size; at /= 2) {
    if (at != first) offsets.push_back(at);
  }
  Blocks memory;
  std::exception_ptr error;
  for (int failures = 0; const std::uint64_t offset : offsets) {
    if (!file_->uncache(offset)) continue;
    try {
      const Bytes block = memory.read(*file_, offset, block_size);
      if (std::ranges::any_of(block, [](std::byte byte) { return byte != std::byte{}; })) {
        return true;
      }
    } catch (const DiskError&) {
      if (++failures == failures_in_an_outage) throw;
      error = std::current_exception();
    }
  }
  if (error) std::rethrow_exception(error);
  return false;
}

bool PageFile::disk_works() {
  try {
    require_working_disk();
    return true;
  } catch (const DiskError&) {
    return false;
  }
}

std::string PageFile::describe_damage(const ImageAddress& address) const {
  return fmt::format(
      "{} is damaged at byte {}: page {} is unreadable, or fails its checksum. Check the disk, "
      "then "
      "restore a backup or see `strake lost`",
      disk_.path(name), address.location.offset(), address.id);
}

std::vector<Image> PageFile::scan(Slabs::Index slab, std::uint64_t bytes_per_read,
                                  const std::function<bool(const ImageAddress&)>& wanted) {
  const std::uint64_t begin = slab * identity_.slab_bytes;
  Blocks memory;
  const auto bytes = memory.get(identity_.slab_bytes);
  for (std::uint64_t done = 0; done < bytes.size(); done += bytes_per_read) {
    const auto piece = bytes.subspan(done, std::min(bytes_per_read, bytes.size() - done));
    if (!try_read(std::array{File::Read{begin + done, piece}}))
      std::ranges::fill(piece, std::byte{});
  }

  std::vector<Image> images;
  for (std::uint64_t at = 0; at < bytes.size();) {
    const auto frame = bytes.subspan(at);
    const auto image = decode_image(frame, identity_.salt);
    const std::uint64_t size = image ? round_up(frame_size(frame), Location::unit) : Location::unit;
    if (image && wanted({image->id, image->commit, {begin + at, size}})) {
      images.push_back({image->id, image->commit, image->page()});
    }
    at += size;
  }
  return images;
}

bool PageFile::predates(const ImageAddress& address) {
  constexpr std::uint64_t most_zeroed_by_damage = 128 << 10;
  const Location at = address.location;
  const auto overlaps = [&](const ImageAddress& other) {
    return other.location.offset() < at.end() && at.offset() < other.location.end() &&
           (other.id != address.id || other.commit != address.commit);
  };
  const std::uint64_t slab = identity_.slab_bytes;
  if (!scan(at.offset() / slab, slab, overlaps).empty()) return true;
  const std::uint64_t end = round_up(at.end());
  if (end < most_zeroed_by_damage) return false;
  Blocks memory;
  const auto bytes = memory.get(most_zeroed_by_damage);
  return try_read(std::array{File::Read{end - bytes.size(), bytes}}) &&
         std::ranges::count(bytes, std::byte{}) == std::ssize(bytes);
}

std::uint64_t PageFile::stored_size(const Image& image) {
  if (image.page.size() == 0) return 0;
  return round_up(frame_header + image_header + image.page.size(), Location::unit);
}

Progress PageFile::write(Stream stream, std::span<const Image> images, Slabs::Index spare,
                         const Written& written) {
  while (!images.empty()) {
    const std::uint64_t size = stored_size(images.front());
    if (size == 0) {
      written(images.front(), {});
      images = images.subspan(1);
      continue;
    }
    auto room = slabs_.borrow(stream, size, Slabs::reserve);
    if (!room) {
      const Progress grown = grow(size);
      if (grown == Progress::some) continue;
      if (grown == Progress::none) return grown;
      room = slabs_.borrow(stream, size, spare);
    }
    if (!room) {
      lacked_room_ = true;
      return Progress::no_room;
    }
    try {
      images = images.subspan(append(*room, images, written));
    } catch (const DiskError&) {
      slabs_.give_back(stream, *room);
      throw;
    }
    slabs_.give_back(stream, *room);
  }
  return Progress::some;
}

void PageFile::force() {
  file_->force();
  if (force_failed_) throw DiskError(fmt::format("cannot force {}", disk_.path(name)));
  if (disk_.fingerprint(name) != fingerprint_) {
    throw DiskError(disk_.path(name) + " was replaced while it was in use");
  }
}

// Linux tells each open file of lost writes once, and force() must not miss that.
void PageFile::force_apart() {
  try {
    open_existing(disk_, name)->force();
  } catch (const DiskError&) {
    force_failed_ = true;
    throw;
  }
}

Progress PageFile::grow(std::uint64_t size) {
  if (!slabs_.begin_growing()) {
    probe<"page file wanted while it shrinks">();
    return Progress::none;
  }
  const std::uint64_t slab = identity_.slab_bytes;
  const std::uint64_t before = slabs_.usage().file;
  const std::uint64_t needed = before + round_up(size, slab);
  const std::uint64_t ahead = round_down(
      std::min({before / 32, most_slabs_per_growth * slab, excess(slabs_.bound(), needed)}), slab);
  // A reservation that fails may keep what it got, so none is tried that clearly cannot succeed.
  const std::uint64_t most = file_->size() + disk_.free_bytes(folder);
  const auto reserve = [&](std::uint64_t end) { return end <= most && file_->reserve(end); };
  std::uint64_t after = needed + ahead;
  if (after + 4 * ahead > most || !reserve(after)) after = reserve(needed) ? needed : before;
  if (after > before) force_apart();
  slabs_.end_growing(after);
  return after > before ? Progress::some : Progress::no_room;
}

std::size_t PageFile::append(Slabs::Room& room, std::span<const Image> images,
                             const Written& written) {
  std::size_t count = 1;
  std::uint64_t size = stored_size(images.front());
  while (count < images.size() &&
         room.used + size + stored_size(images[count]) <= identity_.slab_bytes) {
    size += stored_size(images[count++]);
  }
  images = images.first(count);

  Blocks memory;
  const auto bytes = memory.get(size);
  auto rest = bytes;
  std::vector<PageId> pages;
  for (const Image& image : images) {
    pages.push_back(image.id);
    if (stored_size(image) != 0)
      encode_image(rest.first(stored_size(image)), image, identity_.salt);
    rest = rest.subspan(stored_size(image));
  }
  std::ranges::fill(rest, std::byte{});

  std::uint64_t offset = room.first * identity_.slab_bytes + room.used;
  file_->write(offset, bytes);
  bytes_written_ += bytes.size();
  room.used += bytes.size();
  slabs_.fill(room, size, pages);
  for (const Image& image : images) {
    written(image, stored_size(image) == 0 ? Location() : Location(offset, stored_size(image)));
    offset += stored_size(image);
  }
  return count;
}

void PageFile::shrink(std::uint64_t size) {
  file_->truncate(size);
  force_apart();
  slabs_.end_shrinking();
}

}  // namespace strake::storage
