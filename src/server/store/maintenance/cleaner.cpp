#include "store/maintenance/cleaner.hpp"

#include "base/probe.hpp"

namespace strake::storage {
namespace {

constexpr std::size_t most_changes_per_fold = 8192;
constexpr std::size_t pages_per_prune = 8192;
constexpr std::size_t prunes_per_folded_page = 2;
// The log may have to queue behind one read of a scan.
constexpr std::uint64_t usual_scan_read = 1 << 20;
// On a disk with few operations to spare, and on any other.
constexpr std::ptrdiff_t reads_worth_a_large_scan = 16;
constexpr std::ptrdiff_t reads_worth_a_scan = 128;

}  // namespace

Cleaner::Cleaner(Contents& contents, const StoreOptions& options)
    : contents_(contents), options_(options) {}

// Folding stops short of recent snapshots, since most end in a moment.
CommitNumber Cleaner::horizon(CommitNumber oldest_unfolded) const {
  const CommitNumber newest = contents_.newest().commit();
  const CommitNumber recent = newest - (newest - oldest_unfolded) / 8;
  return contents_.snapshots->oldest_from(recent).value_or(newest);
}

std::vector<PageChange> Cleaner::versions_for(const Backlog::Batch& batch, CommitNumber as_of) {
  std::vector<PageChange> versions;
  for (const PageId page : contents_.index.unfolded_among(batch.changes)) {
    contents_.index.list_to_store(page, as_of, versions);
  }
  return versions;
}

Progress Cleaner::fold(std::uint64_t bytes, Slabs::Index spare) {
  Output output = begin_output();
  output.spare = spare;
  return fold_oldest(bytes, output);
}

Progress Cleaner::fold_within_bound(std::uint64_t bytes) {
  Output output = begin_output();
  output.heeds_bound = true;
  return fold_oldest(bytes, output);
}

Progress Cleaner::fold_oldest(std::uint64_t bytes, Output output) {
  auto batch =
      contents_.backlog.take(std::min(bytes / bytes_per_change_ + 1, most_changes_per_fold));
  if (!batch) return Progress::none;
  bytes_folded_ += bytes;  // At once, or other threads would spend the same credit.
  const auto versions = versions_for(*batch, horizon(batch->changes.back().commit));
  prunes_earned_ += prunes_per_folded_page * versions.size();
  const bool written = build_and_write(versions, output);
  contents_.backlog.hand_back(*batch, written && output.all_placed);
  bytes_folded_ += output.bytes - bytes;
  if (!written) return output.last_write;
  bytes_per_change_ = (3 * bytes_per_change_ + output.bytes / batch->changes.size()) / 4 + 1;
  return Progress::some;
}

Backlog::Batch Cleaner::peek(std::uint64_t from) const {
  return contents_.backlog.peek(from, options_.batch_bytes / limits::page + 1);
}

// What these pages give up may be the very room that the oldest redo is waiting for.
Progress Cleaner::fold_without_growing() {
  const auto batch = peek(folded_out_of_turn_);
  if (batch.changes.empty()) return Progress::none;
  Output output = begin_output();
  output.skips = [&](const Image& image) {
    return PageFile::stored_size(image) > contents_.index.base_address(image.id).location.size();
  };
  output.spare = Slabs::reserve / 2;
  const bool written = build_and_write(versions_for(batch, contents_.newest().commit()), output);
  const Slabs& slabs = contents_.file.slabs();
  // With its reserve whole, only an image of many slabs can fail, and that must not block the rest.
  if (!written && slabs.usage().free < Slabs::reserve * slabs.slab_bytes()) {
    return output.bytes > 0 ? Progress::some : output.last_write;
  }
  folded_out_of_turn_ = batch.first + batch.changes.size();
  return Progress::some;
}

Progress Cleaner::fold_without_room() {
  const auto batch = peek(std::max(folded_out_of_turn_, folded_without_room_));
  if (batch.changes.empty()) return Progress::none;
  Output output = begin_output();
  output.skips = [&](const Image& image) {
    const std::uint64_t size = PageFile::stored_size(image);
    const Location base = contents_.index.base_address(image.id).location;
    if (size > 0) contents_.file.slabs().expect_loss(base, excess(base.size(), size));
    return size > 0;
  };
  std::ignore = build_and_write(versions_for(batch, contents_.newest().commit()), output);
  folded_without_room_ = batch.first + batch.changes.size();
  return Progress::some;
}

bool Cleaner::build_and_write(std::span<const PageChange> versions, Output& output) {
  for (auto next = versions.begin(); next != versions.end();) {
    if (output.heeds_bound && output.bytes > 0 && contents_.file.slabs().overgrown()) {
      output.all_placed = false;
      break;
    }
    std::vector<Recipe> some;
    for (std::uint64_t size = 0; next != versions.end() && size < options_.batch_bytes * 3 / 2;
         ++next) {
      auto recipe = contents_.builder.recipe_to_store(*next);
      if (!recipe) continue;
      size += recipe->start ? recipe->start->size() : recipe->source.location.size();
      size += recipe->changes.empty() ? 0 : recipe->changes.front().place.size;
      some.push_back(std::move(*recipe));
    }
    auto images = readers_.count_during([&] {
      return contents_.builder.build(std::move(some), Retry::no);  // That is left to mend().
    });
    if (output.skips) std::erase_if(images, output.skips);
    if (!write(Stream::cleaned, images, 2 * options_.batch_bytes, output)) return false;
  }
  return true;
}

bool Cleaner::write(Stream stream, std::span<const Image> images, std::uint64_t bytes_per_write,
                    Output& output) {
  while (!images.empty()) {
    std::size_t count = 0;
    for (std::uint64_t size = 0;
         count < images.size() && size < bytes_per_write && !needs_layers(images[count].page);) {
      size += images[count++].page.size();
    }
    const bool written = count == 0 ? write_in_layers(stream, images[count++], output)
                                    : write_and_place(stream, images.first(count), {}, output);
    if (!written) return false;
    images = images.subspan(count);
  }
  return true;
}

bool Cleaner::write_and_place(Stream stream, std::span<const Image> images,
                              std::span<const Location> layers, Output& output) {
  return write_to_file(stream, images, output, [&](const Image& image, Location at) {
    output.all_placed &=
        contents_.index.place(image, at, stream == Stream::cleaned, output.mends, layers);
    output.bytes += at.size();
  });
}

bool Cleaner::write_to_file(Stream stream, std::span<const Image> images, Output& output,
                            const PageFile::Written& written) {
  try {
    output.last_write = contents_.file.write(stream, images, output.spare, written);
  } catch (const DiskError&) {
    if (!output.repairs) throw;
    // Nothing names its blocks. A force that has failed still fails the next checkpoint (S4).
    output.last_write = Progress::none;
    output.repair_failed = true;
  }
  return output.last_write == Progress::some;
}

std::uint64_t Cleaner::layer_bytes() const {
  return std::min<std::uint64_t>(contents_.file.slabs().slab_bytes() / 4, limits::mib);
}

bool Cleaner::needs_layers(const Page& page) const {
  return !page.whole() && Remnant::parse(page.encoded()).loss.records.size() > layer_bytes();
}

bool Cleaner::write_in_layers(Stream stream, const Image& image, Output& output) {
  Remnant top = Remnant::parse(image.page.encoded());
  const std::vector<std::byte> records = std::exchange(top.loss.records, {});
  std::vector<Location> layers;
  const auto rest_on = [&](const Image& /*layer*/, Location location) {
    layers.push_back(location);
    top.loss.commit = image.commit;
    top.loss.location = location.bits();
  };
  bool written = true;
  for (Bytes rest = records; written && !rest.empty();) {
    const Bytes some = first_records(rest, layer_bytes());
    rest = rest.subspan(some.size());
    const Remnant layer{.loss = {.cause = top.loss.cause,
                                 .one_object = top.loss.one_object,
                                 .commit = top.loss.commit,
                                 .location = top.loss.location,
                                 .records = {some.begin(), some.end()}}};
    const std::array one{Image{image.id, image.commit, layer.as_page()}};
    written = write_to_file(stream, one, output, rest_on);
  }
  const std::array one{Image{image.id, image.commit, top.as_page()}};
  written = written && write_and_place(stream, one, layers, output);
  for (const Location layer : layers) contents_.file.slabs().release(layer);
  return written;
}

Progress Cleaner::compact(bool eager, std::uint64_t bytes_per_write) {
  const auto victim = contents_.file.slabs().pick_victim(eager);
  return victim ? empty_slab(*victim, eager, bytes_per_write) : Progress::none;
}

Progress Cleaner::compact_any(std::uint64_t least_loss) {
  const auto victim = contents_.file.slabs().pick_any_victim(least_loss);
  return victim ? empty_slab(*victim, true, options_.batch_bytes) : Progress::none;
}

bool Cleaner::retry_set_aside() {
  if (!healed_slab_.empty()) return true;
  const auto victim = contents_.file.slabs().pick_set_aside();
  if (!victim) return false;
  healed_slab_output_ = begin_repair();
  healed_slab_ = scan(*victim, usual_scan_read);
  return !healed_slab_.empty();
}

Progress Cleaner::compact_set_aside(bool eager) {
  if (healed_slab_.empty()) return Progress::none;
  return move_out(std::exchange(healed_slab_, {}), eager, options_.batch_bytes,
                  healed_slab_output_);
}

Progress Cleaner::empty_slab(Slabs::Index slab, bool eager, std::uint64_t bytes_per_write) {
  Output output = begin_output();
  auto images = readers_.count_during(
      [&] { return images_in(slab, std::max(usual_scan_read, bytes_per_write)); });
  // Moving a damaged page that reads again repairs it. If that fails, the slab is set aside.
  output.repairs = std::ranges::any_of(images, [&](const Image& image) {
    return image.page.whole() && contents_.index.damage().has(image.id);
  });
  const Progress progress = move_out(std::move(images), eager, bytes_per_write, output);
  if (output.repair_failed || (progress == Progress::some && output.all_placed)) {
    contents_.file.slabs().finish_compacting();
  }
  return progress;
}

Progress Cleaner::move_out(std::vector<Image> images, bool eager, std::uint64_t bytes_per_write,
                           Output& output) {
  // It gives back all that it takes, so long as no page grows on the way.
  if (eager) output.spare = 0;

  // An image that has redo waiting would soon be written again, so it is folded, not copied.
  std::vector<Image> copies;
  std::vector<Image> folded;
  for (Image& image : images) {
    auto later = successor(image);
    if (later && (!eager || later->page.size() <= image.page.size())) {
      folded.push_back(std::move(*later));
    } else {
      copies.push_back(std::move(image));
    }
  }
  // Each stream may need a slab.
  const Slabs& slabs = contents_.file.slabs();
  const bool apart = !eager || slabs.usage().free >= 2 * slabs.slab_bytes();
  if (!write(Stream::cleaned, folded, bytes_per_write, output) ||
      !write(apart ? Stream::compacted : Stream::cleaned, copies, bytes_per_write, output)) {
    return output.last_write;
  }
  probe<"slab compacted">();
  return Progress::some;
}

std::optional<Image> Cleaner::successor(const Image& image) {
  auto as_of = contents_.snapshots->oldest_from(image.commit);
  if (const auto revision = contents_.index.revisions().oldest_from(image.commit)) {
    as_of = std::min(as_of, revision);
  }
  auto recipe = as_of ? contents_.index.recipe(image.id, *as_of, Use::no) : std::nullopt;
  if (!recipe || recipe->stored) return std::nullopt;
  if (!recipe->start && recipe->source.commit == image.commit) recipe->start = image.page;
  if (!recipe->in_memory()) return std::nullopt;
  probe<"image folded by compaction">();
  return PageBuilder::cook(*recipe);
}

// From the cache, where that has nearly all of them.
std::vector<Image> Cleaner::images_in(Slabs::Index slab, std::uint64_t bytes_per_read) {
  auto pages = contents_.file.slabs().pages_in(slab);
  if (!pages) return scan(slab, bytes_per_read);
  sort_unique(*pages);
  auto recipes = contents_.index.recipes_in(slab, *pages);
  const auto uncached = std::ranges::count_if(recipes, [](const Recipe& r) { return !r.start; });
  const auto most =
      bytes_per_read > usual_scan_read ? reads_worth_a_large_scan : reads_worth_a_scan;
  return uncached > most ? scan(slab, bytes_per_read)
                         : contents_.builder.build(std::move(recipes), Retry::no);
}

std::vector<Image> Cleaner::scan(Slabs::Index slab, std::uint64_t bytes_per_read) {
  return contents_.file.scan(slab, bytes_per_read, [&](const ImageAddress& address) {
    return contents_.index.holds(address);
  });
}

Progress Cleaner::tend_old_versions(bool folding, bool disk_short) {
  if (contents_.index.sweep_kept()) return Progress::some;
  const std::uint64_t limit =
      disk_short ? options_.old_version_bytes_when_short() : options_.old_version_bytes;
  // A view can run again, but a backup that did would meet the same limits.
  const SpaceUse packed = contents_.index.packed();
  const bool spare_backups = !disk_short && contents_.snapshots->has_backups() &&
                             packed.old_memory <= options_.memory_bytes / 4;
  const std::uint64_t exempt = spare_backups ? packed.old_memory + packed.old_disk : 0;
  const std::uint64_t memory = contents_.index.space_use().old_memory;
  const std::uint64_t too_much = excess(memory, options_.memory_bytes / 3);
  const bool within_limits =
      excess(contents_.old_version_bytes(), exempt) <= limit && too_much == 0;
  // The end of a long snapshot leaves a second's pruning, which must not crowd folding out.
  const bool gently = folding && within_limits && !disk_short;
  const std::size_t earned = prunes_earned_.exchange(0);
  const auto released = contents_.snapshots->take_released(gently ? earned : pages_per_prune);
  for (const PageId page : released) contents_.index.prune(page);
  if (!released.empty()) return Progress::some;
  if (within_limits) return Progress::none;
  const double part =
      too_much > 0 ? static_cast<double>(too_much) / static_cast<double>(memory) : 0;
  return contents_.snapshots->expire_oldest(spare_backups, part) ? Progress::some : Progress::none;
}

void Cleaner::retry_damaged() {
  if (healed_kept_.empty()) healed_kept_ = retry_kept_image();
  if (healed_page_.empty()) healed_page_ = retry_page();
}

std::vector<Image> Cleaner::retry_kept_image() {
  Damage& damage = contents_.index.damage();
  const auto version = damage.next_kept_after(last_kept_tried_);
  if (!version) return {};
  last_kept_tried_ = *version;
  auto recipe = contents_.index.recipe(version->page, version->commit, Use::no);
  if (!recipe || recipe->commit != version->commit) return {};
  auto images = contents_.builder.build({std::move(*recipe)});
  const auto left = images.empty() ? std::nullopt : Remnant::of(images.front().page);
  if (!left) return images;
  if (fails_alone(images.front())) damage.confirm_kept(*version, left->loss.cause);
  return {};
}

std::vector<Image> Cleaner::retry_page() {
  const auto page = contents_.index.damage().next_after(last_tried_);
  if (!page) return {};
  last_tried_ = *page;
  auto recipe = contents_.index.recipe(*page, contents_.newest().commit(), Use::no);
  auto images = recipe ? contents_.builder.build({std::move(*recipe)}) : std::vector<Image>();
  if (images.empty() || images.front().page.whole()) return images;
  if (!contents_.index.damage().is_confirmed(*page)) std::ignore = fails_alone(images.front());
  return {};
}

Progress Cleaner::mend() {
  // A revision's image can be read, so it may as well wait for room.
  Output output = begin_repair();
  const auto kept = std::exchange(healed_kept_, {});
  const bool stored = !kept.empty() && write(Stream::cleaned, kept, options_.batch_bytes, output);
  const Progress newest = mend_page(std::exchange(healed_page_, {}));
  return newest == Progress::none && stored ? Progress::some : newest;
}

Progress Cleaner::mend_page(std::span<const Image> images) {
  if (images.empty()) return Progress::none;
  Output output = begin_repair();
  output.spare = Slabs::least_reserve;  // It gives back the damaged image's place.
  std::vector<PageChange> earlier;
  if (!contents_.index.revisions().empty()) {
    contents_.index.list_to_store(images.front().id, images.front().commit, earlier);
    if (!earlier.empty()) earlier.pop_back();  // That one is built already.
  }
  const bool written = build_and_write(earlier, output) &&
                       write(Stream::cleaned, images, options_.batch_bytes, output);
  return written ? Progress::some : output.last_write;
}

bool Cleaner::fails_alone(const Image& remnant) {
  try {
    return contents_.builder.is_damaged(remnant);
  } catch (const DiskError&) {
    return false;  // The outage goes on. The page will have another turn.
  }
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
  for (const Image& image : scan(*slab, usual_scan_read)) contents_.index.remember(image);
  return Progress::some;
}

}  // namespace strake::storage
