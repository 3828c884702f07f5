#include "serving/extras.hpp"

#include <algorithm>

#include <strake/errors.hpp>

#include "model/limits.hpp"
#include "store/disk/disk.hpp"

namespace strake::serving {
namespace {

// These bound the memory and the disk reads of one reply, whatever its request and the pages hold.
constexpr std::size_t most_extra_pages = 4096;
constexpr std::size_t most_bytes_read = 64 * limits::mib;
constexpr std::size_t most_waits = 128;
constexpr std::size_t most_bytes_sent_whole = 2 * limits::follow_bytes;

}  // namespace

bool Extras::is_full() const {
  return pages_.size() >= most_extra_pages || bytes_read_ >= most_bytes_read ||
         waits_ >= most_waits || spent_ || !source_.has_room();
}

bool Extras::load_from_memory(PageId page) {
  if (gave_up_ || is_full() || !pages_.add(page).second) return false;
  Addition& addition = additions_.emplace_back();
  if (const auto image = source_.find(page)) {
    keep(addition, *image);
    return false;
  }
  gave_up_ = on_disk_ == OnDisk::needed && !source_.may_wait();
  return on_disk_ == OnDisk::needed && source_.may_wait();
}

// A few at a time, since a page may be large.
void Extras::load_from_disk(std::span<const PageId> pages) {
  while (!pages.empty() && bytes_read_ < most_bytes_read) {
    const auto some =
        source_.first_batch(pages.first(std::min(pages.size(), limits::pages_per_fetch)));
    read(some);
    pages = pages.subspan(some.size());
  }
}

void Extras::read(std::span<const PageId> pages) try {
  spent_ = spent_ || !source_.affords_extras();
  if (disk_failed_ || spent_) return;
  ++waits_;
  for (auto page = pages.begin(); const PageView& image : source_.read(pages)) {
    keep(at(*page++), image);
  }
} catch (const DiskError&) {
  disk_failed_ = true;  // The whole disk fails, and each further try could take long.
} catch (const Corrupt&) {
  if (pages.size() == 1) return;
  for (const PageId& page : pages) read({&page, 1});
}

void Extras::keep(Addition& addition, const PageView& image) {
  bytes_read_ += image.size();
  if (image.whole()) addition.image = image;
}

void Extras::load(std::span<const PageId> pages) {
  source_.warm(pages, std::identity());
  std::vector<PageId> on_disk;
  std::ranges::copy_if(pages, std::back_inserter(on_disk),
                       [&](PageId page) { return load_from_memory(page); });
  if (!on_disk.empty()) load_from_disk(on_disk);
}

const Extras::Addition* Extras::find_or_load(PageId page) {
  if (const Addition* known = find(page)) return known;
  if (load_from_memory(page)) load_from_disk({&page, 1});
  return find(page);
}

void Extras::add_whole(PageId page) {
  auto& [image, covers] = at(page);
  if (covers.is_all() || !image) return;
  bytes_sent_whole_ += image->size();
  if (bytes_sent_whole_ <= most_bytes_sent_whole) covers = ObjectSet::all();
}

bool Extras::has(ObjectId id) const {
  const auto number = pages_.find(page_of(id));
  return number && additions_[*number].covers.contains(serial_of(id));
}

void Extras::leave_out(PageId page, const ObjectSet& serials) {
  Addition* addition = find(page);
  if (addition != nullptr && addition->covers.overlap(serials)) {
    addition->covers = addition->covers.without(serials);
  }
}

std::vector<protocol::PageReply> Extras::replies(PartMaker& parts) {
  if (additions_.empty()) return {};
  for (const protocol::PageRequest& request : fetch_.pages) {
    leave_out(request.page, request.part ? request.objects : ObjectSet::all());
  }
  for (const auto* sent : {&reply_.pages, &reply_.reached}) {
    for (const protocol::PageReply& reply : *sent) leave_out(reply.page, reply.covers);
  }
  SmallVector<PageId, usual_pages> added;
  for (std::size_t number = 0; const auto& [image, covers] : additions_) {
    if (const PageId page = pages_.ids()[number++]; image && !covers.empty()) added.push_back(page);
  }
  std::ranges::sort(added);
  std::vector<protocol::PageReply> replies;
  replies.reserve(added.size());
  for (const PageId page : added) {
    auto& [image, covers] = at(page);
    protocol::PageReply& reply = replies.emplace_back();
    reply.page = page;
    reply.version = source_.version(page);
    reply.size = static_cast<std::uint32_t>(image->size());
    reply.content = parts.select(*image, covers);
    reply.covers = std::move(covers);
  }
  return replies;
}

}  // namespace strake::serving
