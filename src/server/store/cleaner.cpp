#include "store/cleaner.hpp"

#include "base/probe.hpp"
#include "store/revisions/folding.hpp"

namespace strake::storage {
namespace {

constexpr std::size_t most_changes_per_fold = 8192;
constexpr std::size_t hurried_pages_per_step = 32;
constexpr std::size_t pages_per_prune = 8192;
constexpr std::size_t pages_per_warming = 32;
// The log may have to queue behind one read of a scan.
constexpr std::uint64_t usual_scan_read = 1 << 20;
constexpr std::ptrdiff_t reads_worth_a_scan = 16;

}  // namespace

Cleaner::Cleaner(Contents& contents, const StoreOptions& options, Folds folds)
    : contents_(contents), options_(options), folds_(folds) {}

std::vector<Recipe> Cleaner::unfolded(std::span<const PageId> pages) {
  const Snapshot state = contents_.newest();
  std::vector<Recipe> recipes;
  for (const PageId page : pages) {
    auto recipe = contents_.index.recipe(page, state.commit());
    if (recipe && !recipe->stored) recipes.push_back(std::move(*recipe));
  }
  return recipes;
}

Progress Cleaner::fold(std::uint64_t bytes) {
  auto batch =
      contents_.backlog.take(std::min(bytes / bytes_per_change_ + 1, most_changes_per_fold));
  if (!batch) return Progress::none;

  std::vector<PageId> pages;
  for (const auto [page, commit] : batch->changes) pages.push_back(page);
  contents_.index.warm(pages);
  auto change = batch->changes.begin();
  std::erase_if(pages,
                [&](PageId page) { return contents_.index.base(page).commit >= change++->commit; });
  sort_unique(pages);

  const auto folded = build_and_write(unfolded(pages));
  contents_.backlog.hand_back(*batch, folded && folded->complete);
  if (!folded) return Progress::no_room;
  if (!folded->complete) return Progress::none;
  bytes_per_change_ = (3 * bytes_per_change_ + folded->bytes / batch->changes.size()) / 4 + 1;
  return Progress::some;
}

Progress Cleaner::fold_hurried() {
  const auto pages = contents_.backlog.take_hurried(hurried_pages_per_step);
  if (pages.empty()) return Progress::none;
  const auto [images, complete] = builder_.build(unfolded(pages));
  // That measures them, which is all that a commit may be waiting for. So a full disk is no matter.
  for (const Image& image : images) contents_.index.remember(image);
  std::ignore = write(Stream::cleaned, images, 2 * options_.batch_bytes);
  return complete ? Progress::some : Progress::none;
}

std::optional<Cleaner::Folded> Cleaner::build_and_write(std::vector<Recipe> recipes) {
  Folded folded;
  for (auto next = recipes.begin(); next != recipes.end();) {
    std::vector<Recipe> some;
    for (std::uint64_t size = 0; next != recipes.end() && size < options_.batch_bytes * 3 / 2;
         ++next) {
      size += next->start ? next->start->page.size() : next->source.location.size();
      size += next->deltas.empty() ? 0 : next->deltas.front().place.size;
      some.push_back(std::move(*next));
    }
    const auto [images, complete] = builder_.build(std::move(some));
    const auto written = write(Stream::cleaned, images, 2 * options_.batch_bytes);
    if (!written) return std::nullopt;
    folded = {folded.bytes + *written, folded.complete && complete};
  }
  return folded;
}

std::optional<std::uint64_t> Cleaner::write(Stream stream, std::span<const Image> images,
                                            std::uint64_t bytes_per_write) {
  std::vector<Image> all = versions_to_store_before(images, contents_);
  if (!all.empty()) {
    all.insert(all.end(), images.begin(), images.end());
    images = all;
  }
  std::uint64_t total = 0;
  std::optional<LiveStates> live;
  const auto place = [&](const Image& image, Location location) {
    if (!live) live = contents_.snapshots->live();
    contents_.index.place(image, location, stream == Stream::cleaned && folds_ == Folds::cached,
                          *live);
    total += location.size();
  };
  while (!images.empty()) {
    std::size_t count = 0;
    for (std::uint64_t size = 0; count < images.size() && size < bytes_per_write;) {
      size += images[count++].page.size();
    }
    if (!contents_.file.write(stream, images.first(count), place)) return std::nullopt;
    images = images.subspan(count);
  }
  return total;
}

Progress Cleaner::compact(bool eager, std::uint64_t bytes_per_write) {
  Slabs& slabs = contents_.file.slabs();
  const auto victim = slabs.pick_victim(eager);
  if (!victim) return Progress::none;

  // An image that has redo waiting would soon be written again, so it is folded, not copied.
  std::vector<Recipe> copies;
  std::vector<Recipe> folds;
  for (Recipe& recipe : successors_in(*victim, std::max(usual_scan_read, bytes_per_write))) {
    if (!recipe.stored) probe<"image folded by compaction">();
    (recipe.stored ? copies : folds).push_back(std::move(recipe));
  }
  if (!write(Stream::cleaned, builder_.build(std::move(folds)).images, bytes_per_write) ||
      !write(Stream::compacted, builder_.build(std::move(copies)).images, bytes_per_write)) {
    return Progress::no_room;
  }
  slabs.finish_compacting();
  probe<"slab compacted">();
  return Progress::some;
}

std::optional<Recipe> Cleaner::successor(PageId id, CommitNumber stored, const Image* read,
                                         const LiveStates& live) {
  const bool stays = is_seen_by_revision(id, stored, contents_);
  for (const CommitNumber as_of :
       {stays ? stored : live.oldest_from(stored).value_or(stored), stored}) {
    auto recipe = contents_.index.recipe(id, as_of);
    if (!recipe || recipe->commit < stored || (recipe->stored && recipe->commit > stored)) continue;
    if (!recipe->start && read != nullptr && recipe->source.commit == stored) recipe->start = *read;
    if (recipe->in_memory()) return recipe;
  }
  return std::nullopt;
}

// From the cache, where that has nearly all of them.
std::vector<Recipe> Cleaner::successors_in(Slabs::Index slab, std::uint64_t bytes_per_read) {
  const LiveStates live = contents_.snapshots->live();
  std::vector<Recipe> recipes;
  if (auto pages = contents_.file.slabs().pages_in(slab)) {
    sort_unique(*pages);
    for (const auto& [id, commit, location] : contents_.index.stored_in(slab, *pages)) {
      auto recipe = successor(id, commit, nullptr, live);
      if (!recipe) recipe = contents_.index.recipe(id, commit);
      if (recipe && recipe->commit >= commit) recipes.push_back(std::move(*recipe));
    }
    const auto uncached = std::ranges::count(recipes, false, &Recipe::in_memory);
    if (uncached <= reads_worth_a_scan) return recipes;
    recipes.clear();
  }
  for (const Image& image : scan(slab, bytes_per_read)) {
    if (auto recipe = successor(image.id, image.commit, &image, live)) {
      recipes.push_back(std::move(*recipe));
    }
  }
  return recipes;
}

std::vector<Image> Cleaner::scan(Slabs::Index slab, std::uint64_t bytes_per_read) {
  return contents_.file.scan(slab, bytes_per_read, [&](const ImageAddress& address) {
    return contents_.index.holds(address);
  });
}

Progress Cleaner::tend_old_versions(bool disk_short) {
  const std::uint64_t limit =
      disk_short ? options_.old_version_bytes_when_short() : options_.old_version_bytes;
  const bool within_limits =
      contents_.old_version_bytes() <= limit &&
      contents_.index.footprint().old_memory <= options_.old_version_memory();
  contents_.revisions.note_folded(contents_.backlog.cleaned().commit);
  auto released = contents_.snapshots->take_released(pages_per_prune);
  const auto dropped = contents_.revisions.take_released(disk_short, pages_per_prune);
  released.insert(released.end(), dropped.begin(), dropped.end());
  if (released.empty()) {
    return !within_limits && contents_.snapshots->expire_one() ? Progress::some : Progress::none;
  }
  const LiveStates live = contents_.snapshots->live();  // Without those that released the pages.
  for (auto rest = std::span(released); !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), pages_per_warming));
    contents_.index.warm(some);
    for (const PageId page : some) contents_.index.prune(page, live);
    rest = rest.subspan(some.size());
  }
  return Progress::some;
}

bool Cleaner::warming() const {
  return !warmed_ && contents_.index.room() > options_.memory_bytes / 64;
}

Progress Cleaner::warm(bool pages_fit, std::uint64_t bytes_per_write) {
  if (warmed_) return Progress::none;
  const auto slab = contents_.file.slabs().next_in_use(next_to_warm_);
  warmed_ = !slab || !pages_fit;
  // With no room, it lets the absorber make some. But it must then go on: the copies of redo that
  // fill memory go only once their pages have been read.
  const bool may_wait = contents_.backlog.unabsorbed_changes() > most_changes_per_fold;
  if (warmed_ || (!warming() && may_wait)) return Progress::none;
  next_to_warm_ = *slab + 1;
  const auto images = scan(*slab, std::max(usual_scan_read, bytes_per_write));
  const LiveStates live = contents_.snapshots->live();
  for (const Image& image : images) {
    if (contents_.index.remember(image)) Absorber(contents_).absorb(image.id, live);
  }
  return Progress::some;
}

}  // namespace strake::storage
