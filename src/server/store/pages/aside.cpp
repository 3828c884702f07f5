#include "store/pages/aside.hpp"

#include <algorithm>
#include <ranges>

#include <strake/errors.hpp>

#include "base/codec.hpp"
#include "model/bucket.hpp"

namespace strake::storage {
namespace {

// A busy leaf of an index would otherwise list keys' hashes without end. Each key takes two.
constexpr std::size_t most_touched_ranges = 8192;

// They come first in a part, since its pages ascend. Redo that adds anything is not an order.
const PageRedo* orders_in(const Redo& part, PageId page) {
  for (const PageRedo& redo : part.pages()) {
    if (redo.page >= page) return redo.page == page && redo.growth == 0 ? &redo : nullptr;
  }
  return nullptr;
}

void add_witnesses(const PageRedo& redo, ObjectSet& touched) try {
  if (!redo.writes_tree()) return;
  const Page stored = apply_redo(Page(), {&redo.records, 1});
  for (const Object& bucket : stored.objects()) {
    if (bucket.kind != Kind::internal || bucket.serial < tree::first_bucket_serial) continue;
    for (Bytes items = bucket.bytes; !items.empty();) {
      touched.add(tree::witness_serial(tree::take<tree::Value>(items).second));
    }
  }
} catch (const Corrupt&) {  // NOLINT(bugprone-empty-catch): what is no bucket has no keys.
}

}  // namespace

bool Aside::sets_aside(std::span<const Redo* const> parts) {
  const auto has_orders = [](const Redo* part) { return orders_in(*part, set_aside_orders); };
  return std::ranges::any_of(parts, has_orders);
}

void Aside::note(CommitNumber commit, std::span<const Redo* const> parts) {
  if (!any_ && !sets_aside(parts)) return;
  const MutexLock lock(mutex_);
  if (commit <= through_) return;
  through_ = commit;
  for (const PageId page : {give_up_orders, set_aside_orders}) {
    for (const Redo* part : parts) {
      if (const PageRedo* orders = orders_in(*part, page)) obey(commit, *orders);
    }
  }
  for (const Redo* part : parts) {
    for (const PageRedo& redo : part->pages()) note_change(commit, redo);
  }
}

void Aside::obey(CommitNumber commit, const PageRedo& orders) {
  if (orders.page == give_up_orders) {
    for (const AsideImage& image : pages_ | std::views::values | std::views::join) {
      for (const std::uint64_t place : image.version.places) slabs_.release(Location(place));
    }
    pages_.clear();
    any_ = false;
    encoded_bytes_ = 0;
    return;
  }
  for (const auto [first, last] : orders.objects.ranges()) {
    // Page 0 never holds anything.
    for (std::uint64_t serial = std::max<Serial>(first, 1); serial <= last; ++serial) {
      const auto page = static_cast<PageId>(serial);
      add({{.page = page, .commit = commit}, keep_(page)});
    }
  }
}

void Aside::note_change(CommitNumber commit, const PageRedo& redo) {
  const auto found = pages_.find(redo.page);
  if (found == pages_.end()) return;
  // Clearing a page that is set aside once more is no wish to be rid of what it had before.
  const bool again = found->second.front().about.commit == commit;
  ObjectSet touched = !again ? redo.changed() : redo.empties ? ObjectSet() : redo.objects;
  add_witnesses(redo, touched);
  for (AsideImage& image : found->second) {
    AsidePage& about = image.about;
    const std::size_t before = encoded_size(about);
    if (about.commit == commit) {
      about.taken = redo.changed();
    } else {
      about.touched.add(touched);
      if (about.touched.ranges().size() > most_touched_ranges) about.touched = ObjectSet::all();
    }
    encoded_bytes_ += encoded_size(about) - before;  // It wraps around if that has shrunk.
  }
}

void Aside::add(AsideImage image) {
  encoded_bytes_ += encoded_size(image);
  auto& images = pages_[image.about.page];
  images.insert(images.begin(), std::move(image));
  any_ = true;
}

void Aside::mend(const PageVersion& version, Location whole) {
  const MutexLock lock(mutex_);
  KeptVersion unwanted{version.commit, whole.bits()};
  if (whole.size() > 0) unwanted.places.push_back(whole.bits());
  if (const auto found = pages_.find(version.page); found != pages_.end()) {
    for (AsideImage& image : found->second) {
      if (image.about.commit != version.commit) continue;
      encoded_bytes_ +=
          encoded_size(unwanted) - encoded_size(image.version);  // It may wrap around.
      std::swap(image.version, unwanted);
    }
  }
  for (const std::uint64_t place : unwanted.places) slabs_.release(Location(place));
}

AsideImages Aside::list(std::optional<PageId> page) const {
  const MutexLock lock(mutex_);
  AsideImages list{through_};
  const auto [begin, end] =
      page ? pages_.equal_range(*page) : std::pair(pages_.begin(), pages_.end());
  for (const auto& [id, images] : std::ranges::subrange(begin, end)) {
    list.images.insert(list.images.end(), images.begin(), images.end());
  }
  return list;
}

void Aside::restore(const AsideImages& list) {
  const MutexLock lock(mutex_);
  pages_.clear();
  any_ = false;
  encoded_bytes_ = 0;
  through_ = list.through;
  for (const AsideImage& image : std::views::reverse(list.images)) add(image);
}

}  // namespace strake::storage
