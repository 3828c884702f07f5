#include "store/cleaner.hpp"

#include "model/limits.hpp"

namespace strake::storage {
namespace {

// Folding begins when the backlog is this full, and runs flat out from the second mark.
constexpr double begin_folding = 0.6;
constexpr double fold_flat_out = 0.95;
// Between them, the bytes written for each byte of new log rise evenly to this.
constexpr double most_bytes_per_log_byte = 2;

constexpr std::size_t most_changes_per_fold = 8192;
constexpr std::size_t pages_per_prune = 1024;

}  // namespace

Cleaner::Cleaner(Contents& contents, const StoreOptions& options)
    : contents_(contents),
      options_(options),
      changes_per_fold_(options.batch_bytes / limits::page + 1) {}

// The longer redo waits, the more changes share one write of a page. Pacing by the incoming log
// lets the backlog settle wherever that balances, with no bursts for the log to queue behind.
bool Cleaner::fold_due(std::uint64_t limit) {
  const double fullness =
      static_cast<double>(contents_.backlog.weight()) / static_cast<double>(limit);
  const double urgency = (fullness - begin_folding) / (fold_flat_out - begin_folding);
  const auto batch = static_cast<double>(options_.batch_bytes);

  const std::lock_guard lock(mutex_);
  const std::uint64_t before = std::exchange(weight_credited_, contents_.backlog.total_weight());
  credit_ += static_cast<double>(weight_credited_ - before) * urgency * most_bytes_per_log_byte;
  credit_ = urgency > 0 && urgency < 1 ? std::min(credit_, 8 * batch) : 0;
  return urgency >= 1 || credit_ > 0;
}

// Folding stops short of the recent snapshots, which then need no old versions.
CommitNumber Cleaner::horizon(CommitNumber oldest_unfolded) const {
  const CommitNumber newest = contents_.newest().commit();
  const CommitNumber recent = newest - (newest - oldest_unfolded) / 8;
  return contents_.snapshots->oldest_from(recent).value_or(newest);
}

Progress Cleaner::fold() {
  const std::size_t count = changes_per_fold_;
  auto batch = contents_.backlog.take(count);
  if (!batch) return Progress::none;
  const CommitNumber as_of = horizon(batch->changes.back().commit);

  std::vector<PageId> pages;
  for (const auto [page, commit] : batch->changes) {
    if (contents_.index.base_commit(page) < commit) pages.push_back(page);
  }
  std::ranges::sort(pages);
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
  std::vector<Recipe> recipes;
  for (const PageId page : pages) {
    auto recipe = contents_.index.recipe(page, as_of, false);
    if (recipe && !recipe->stored) recipes.push_back(std::move(*recipe));
  }

  const auto written = build_and_write(Stream::cleaned, std::move(recipes));
  contents_.backlog.hand_back(*batch, written.has_value());
  if (!written) return Progress::no_room;
  const std::size_t fitting = count * options_.batch_bytes / (*written + 1);
  changes_per_fold_ = std::min({(count + fitting) / 2 + 1, 2 * count, most_changes_per_fold});
  const std::lock_guard lock(mutex_);
  credit_ -= static_cast<double>(*written);
  return Progress::some;
}

std::optional<std::uint64_t> Cleaner::build_and_write(Stream stream, std::vector<Recipe> recipes) {
  std::uint64_t total = 0;
  for (auto next = recipes.begin(); next != recipes.end();) {
    std::vector<Recipe> some;
    for (std::uint64_t size = 0; next != recipes.end() && size < 2 * options_.batch_bytes; ++next) {
      size += next->start ? next->start->size() : next->source.location.size();
      size += next->changes.empty() ? 0 : next->changes.front().size();
      some.push_back(std::move(*next));
    }
    const auto written = write(stream, contents_.builder.build(std::move(some)));
    if (!written) return std::nullopt;
    total += *written;
  }
  return total;
}

std::optional<std::uint64_t> Cleaner::write(Stream stream, std::span<const Image> images) {
  std::uint64_t total = 0;
  const auto place = [&](const Image& image, Location location) {
    contents_.index.place(image, location, stream == Stream::cleaned);
    total += location.size();
  };
  while (!images.empty()) {
    std::size_t count = 0;
    for (std::uint64_t size = 0; count < images.size() && size < options_.batch_bytes * 3 / 2;) {
      size += images[count++].page.size();
    }
    if (!contents_.file.write(stream, images.first(count), place)) return std::nullopt;
    images = images.subspan(count);
  }
  return total;
}

Progress Cleaner::compact(bool eager) {
  Slabs& slabs = contents_.file.slabs();
  const auto victim = slabs.pick_victim(eager);
  if (!victim) return Progress::none;
  const auto images = contents_.file.scan(
      *victim, [&](const ImageAddress& address) { return contents_.index.holds(address); });
  if (!write(Stream::compacted, images)) return Progress::no_room;
  slabs.finish_compacting();
  return Progress::some;
}

Progress Cleaner::tend_old_versions() {
  const auto released = contents_.snapshots->take_released(pages_per_prune);
  for (const PageId page : released) contents_.index.prune(page);
  if (!released.empty()) return Progress::some;

  const Footprint kept = contents_.index.footprint();
  if (kept.old_memory + kept.old_disk <= options_.old_version_bytes) {
    if (kept.old_memory <= options_.memory_bytes / 4) return Progress::none;
    const Progress progress = spill();
    if (progress == Progress::some || kept.old_memory <= options_.memory_bytes / 3) return progress;
  }
  return contents_.snapshots->expire_oldest() ? Progress::some : Progress::none;
}

// Old redo is kept in memory at first, since most snapshots end before it is worth a write.
Progress Cleaner::spill() {
  const auto [snapshot, pages] =
      contents_.snapshots->take_oldest_kept(2 * options_.batch_bytes / limits::page + 1);
  std::vector<Recipe> recipes;
  for (const PageId page : pages) {
    auto recipe = contents_.index.recipe(page, snapshot, false);
    if (recipe && !recipe->stored) recipes.push_back(std::move(*recipe));
  }
  if (!build_and_write(Stream::old_versions, std::move(recipes))) return Progress::no_room;
  return pages.empty() ? Progress::none : Progress::some;
}

Progress Cleaner::warm() {
  if (!next_to_warm_) return Progress::none;
  const Slabs& slabs = contents_.file.slabs();
  const auto slab = slabs.next_in_use(*next_to_warm_);
  if (!slab || slabs.usage().live > contents_.index.cache_allowance()) {
    next_to_warm_.reset();
    return Progress::none;
  }
  next_to_warm_ = *slab + 1;
  const auto images = contents_.file.scan(
      *slab, [&](const ImageAddress& address) { return contents_.index.holds(address); });
  for (const Image& image : images) contents_.index.remember(image);
  return Progress::some;
}

}  // namespace strake::storage
