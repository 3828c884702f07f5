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
constexpr std::size_t usual_pages = 100;

}  // namespace

bool Extras::is_full() const {
  return pages_.size() >= most_extra_pages || bytes_read_ >= most_bytes_read ||
         waits_ >= most_waits || spent_ || !source_.has_room();
}

bool Extras::load_from_memory(PageId page) {
  if (pages_.empty()) pages_.reserve(usual_pages);
  if (gave_up_ || is_full() || !pages_.try_emplace(page).second) return false;
  if (const PageView* image = source_.find(page)) {
    keep(page, *image);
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
  for (auto page = pages.begin(); const PageView* image : source_.read(pages))
    keep(*page++, *image);
} catch (const DiskError&) {
  disk_failed_ = true;  // The whole disk fails, and each further try could take long.
} catch (const Corrupt&) {
  if (pages.size() == 1) return;
  for (const PageId& page : pages) read({&page, 1});
}

void Extras::keep(PageId page, const PageView& image) {
  bytes_read_ += image.size();
  if (image.whole()) pages_.at(page).image = &image;
}

void Extras::load(std::span<const PageId> pages) {
  source_.warm(pages, std::identity());
  std::vector<PageId> on_disk;
  std::ranges::copy_if(pages, std::back_inserter(on_disk),
                       [&](PageId page) { return load_from_memory(page); });
  if (!on_disk.empty()) load_from_disk(on_disk);
}

const PageView* Extras::image(PageId page) {
  if (load_from_memory(page)) load_from_disk({&page, 1});
  const Addition* addition = find_in(pages_, page);
  return addition != nullptr ? addition->image : nullptr;
}

void Extras::add_whole(PageId page) {
  auto& [image, covers] = pages_.at(page);
  if (covers.is_all() || image == nullptr) return;
  bytes_sent_whole_ += image->size();
  if (bytes_sent_whole_ <= most_bytes_sent_whole) covers = ObjectSet::all();
}

bool Extras::has(ObjectId id) const {
  const Addition* addition = find_in(pages_, page_of(id));
  return addition != nullptr && addition->covers.contains(serial_of(id));
}

void Extras::leave_out(PageId page, const ObjectSet& serials) {
  Addition* addition = find_in(pages_, page);
  if (addition != nullptr && addition->covers.overlap(serials)) {
    addition->covers = addition->covers.without(serials);
  }
}

std::vector<protocol::PageReply> Extras::replies() {
  for (const protocol::PageRequest& request : fetch_.pages) {
    leave_out(request.page, request.part ? request.objects : ObjectSet::all());
  }
  for (const auto* sent : {&reply_.pages, &reply_.reached}) {
    for (const protocol::PageReply& reply : *sent) leave_out(reply.page, reply.covers);
  }
  SmallVector<std::pair<PageId, Addition*>, usual_pages> added;
  for (auto& [page, addition] : pages_) {
    if (!addition.covers.empty() && addition.image != nullptr) added.emplace_back(page, &addition);
  }
  std::ranges::sort(added);
  std::vector<protocol::PageReply> replies(added.size());
  for (auto reply = replies.begin(); const auto& [page, addition] : added) {
    reply->page = page;
    reply->version = source_.version(page);
    reply->size = static_cast<std::uint32_t>(addition->image->size());
    reply->content = addition->image->select(addition->covers);
    reply++->covers = std::move(addition->covers);
  }
  return replies;
}

}  // namespace strake::serving
