#include "store/scrub.hpp"

#include <fmt/core.h>

#include "model/limits.hpp"
#include "store/contents.hpp"
#include "store/revisions/folding.hpp"

namespace strake::storage {
namespace {

// Empty pages cost no read, but a step must still end.
constexpr std::size_t pages_passed_per_image = 1024;

// At most 320 reads a second, or 20 of a disk that has few to spare.
constexpr Duration rest_between_steps = std::chrono::milliseconds(50);
constexpr std::size_t images_from_quick_disk = 16;
constexpr Duration rest_between_passes = std::chrono::minutes(10);

}  // namespace

Scrub::Scrub(Contents& contents)
    : disk_(contents.file.disk()),
      contents_(contents),
      seed_(disk_.now().time_since_epoch() / std::chrono::microseconds(1)),
      due_(disk_.steady_now() + rest_between_steps) {}

void Scrub::step_if_due(bool disk_is_quick) {
  if (disk_.steady_now() < due_) return;
  const auto [done, total] = step(disk_is_quick ? images_from_quick_disk : 1);
  due_ = disk_.steady_now() + (done < total ? rest_between_steps : rest_between_passes);
}

ScrubStep Scrub::step(std::size_t images) {
  if (pages_passed_ == extents_.size() * extent_pages) {
    extents_ = contents_.index.written_extents();
    pages_passed_ = 0;
  }
  const auto addresses = next_images(images);
  auto found = read(addresses);
  for (std::size_t i = 0; i < addresses.size(); ++i) judge(addresses[i], std::move(found[i]));
  return {pages_passed_, extents_.size() * extent_pages};
}

std::vector<ImageAddress> Scrub::next_images(std::size_t most) {
  const std::uint64_t end =
      std::min(extents_.size() * extent_pages, pages_passed_ + (most * pages_passed_per_image));
  std::vector<ImageAddress> addresses;
  std::uint64_t bytes = 0;
  for (; pages_passed_ < end && addresses.size() < most && bytes < 2 * most * limits::page;
       ++pages_passed_) {
    const std::size_t place = (seed_ % extents_.size()) + (pages_passed_ / extent_pages);
    const PageId first = extents_[place % extents_.size()] * extent_pages;
    const ImageAddress base = contents_.index.base(first + (pages_passed_ % extent_pages));
    if (base.location.size() > 0) addresses.push_back(base);
    bytes += base.location.size();
  }
  bytes_read_ += bytes;
  return addresses;
}

std::vector<std::optional<Page>> Scrub::read(std::span<const ImageAddress> addresses) {
  if (addresses.empty()) return {};
  try {
    return contents_.file.read(addresses);
  } catch (const DiskError&) {
    return std::vector<std::optional<Page>>(addresses.size());  // Each is then read alone.
  }
}

void Scrub::judge(const ImageAddress& address, std::optional<Page> found) {
  // It may have moved, and its place been reused. What stays put is damaged.
  if (!found && contents_.index.holds(address)) found = read({&address, 1}).front();
  const bool damaged = !found || !found->whole();
  contents_.index.note_damage(address, damaged);
  if (!damaged || !contents_.index.damaged(address.id)) return;

  const Snapshot state = contents_.newest();
  auto recipe = contents_.index.recipe(address.id, state.commit());
  if (recipe && recipe->commit >= address.commit && recipe->in_memory()) {
    std::ignore = write(cook(*recipe));
  }
}

Image Scrub::newest_image(PageId page) {
  for (;;) {
    const Snapshot state = contents_.newest();
    auto recipe = contents_.index.recipe(page, state.commit());
    if (state.expired()) continue;
    auto images = contents_.builder.build({std::move(recipe).value()});
    if (!images.empty()) return std::move(images.front());
  }
}

std::optional<Remnant> Scrub::remnant(PageId page) { return Remnant::of(newest_image(page).page); }

bool Scrub::repair(PageId page, const Page& copy, CommitNumber as_of) {
  if (!copy.whole() || as_of > contents_.newest().commit()) return false;
  Image image = newest_image(page);
  if (const auto left = Remnant::of(image.page)) {
    if (as_of < left->lost_through) return false;
    image.page = left->mended(copy);
  } else if (!contents_.index.damaged(page)) {
    return true;
  }
  if (image.page.size() > limits::spilled_page) {
    throw LimitExceeded(fmt::format(
        "page {} would outgrow its limit; erase some of its newer objects, and repair it again",
        page));
  }
  if (!write(image)) throw StorageFull("the disk has no room to repair a page; free some space");
  return true;
}

bool Scrub::write(const Image& image) {
  std::vector<Image> images = versions_to_store_before({&image, 1}, contents_);
  images.push_back(image);
  const auto place = [&](const Image& written, Location location) {
    contents_.index.place(written, location, false, contents_.snapshots->live());
  };
  if (!contents_.file.write(Stream::compacted, images, place)) return false;
  ++images_mended_;
  return true;
}

}  // namespace strake::storage
