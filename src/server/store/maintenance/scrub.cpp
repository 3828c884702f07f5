#include "store/maintenance/scrub.hpp"

namespace strake::storage {
namespace {

constexpr PageId pages_per_scrub = 32;
constexpr PageId scrubs_per_extent = extent_pages / pages_per_scrub;
constexpr Duration least_between_scrubs = std::chrono::milliseconds(25);
constexpr Duration most_between_scrubs = std::chrono::minutes(1);
constexpr int rest_per_scrub = 20;

}  // namespace

Scrubbed scrub_pages(Contents& contents, PageId first, PageId count) {
  const PageIndex& index = contents.index;
  std::vector<PageId> pages;
  for (PageId id = first; id - first < count; ++id) {
    if (index.head(id).newest != 0) pages.push_back(id);
  }
  const bool kept_read = contents.builder.check_kept_images(pages);
  // The cleaner keeps trying those that are known to be damaged.
  std::erase_if(pages, [&](PageId id) { return index.damage().has(id); });
  const bool read = kept_read && contents.builder.check_images(pages);
  return {pages.size(), !read};
}

Scrub::Scrub(const Disk& disk, Contents& contents, Checkpoints& checkpoints, Duration period)
    : disk_(disk),
      contents_(contents),
      checkpoints_(checkpoints),
      period_(period),
      lap_(contents.index.written_extents()) {
  const auto [next, due] = checkpoints.root().scrub;
  while (steps_taken_ < lap_.size() * scrubs_per_extent && first_page(steps_taken_) < next) {
    ++steps_taken_;
  }
  const auto now = disk.now();
  const auto latest = now + between_steps();
  const auto a_lap_ago = now - between_steps() * steps_per_lap();
  const bool known = due.time_since_epoch().count() != 0;
  due_ = disk.steady_now() + ((known ? std::clamp(due, a_lap_ago, latest) : latest) - now);
  note_progress();
}

PageId Scrub::first_page(std::size_t step) const {
  return lap_[step / scrubs_per_extent] * extent_pages + step % scrubs_per_extent * pages_per_scrub;
}

void Scrub::note_progress() {
  const bool in_lap = steps_taken_ < lap_.size() * scrubs_per_extent;
  checkpoints_.note_scrub(
      {in_lap ? first_page(steps_taken_) : 0, disk_.now() + (due_ - disk_.steady_now())});
}

std::int64_t Scrub::steps_per_lap() const {
  return std::max<std::int64_t>(std::ssize(lap_) * scrubs_per_extent, 1);
}

Duration Scrub::between_steps() const {
  return std::clamp(period_ / steps_per_lap(), least_between_scrubs, most_between_scrubs);
}

void Scrub::step() {
  const Time began = disk_.steady_now();
  if (began < std::max(due_, rested_)) return;
  check_next();
  const Time ended = disk_.steady_now();
  rested_ = ended + std::max(rest_per_scrub * (ended - began), least_between_scrubs / 2);
  due_ += between_steps();  // It makes up for a busy spell afterwards.
  note_progress();
}

void Scrub::check_next() {
  const PageIndex& index = contents_.index;
  if (steps_taken_ >= lap_.size() * scrubs_per_extent) {
    lap_ = index.written_extents();
    steps_taken_ = 0;
  }
  if (lap_.empty()) return;
  pages_checked_ += scrub_pages(contents_, first_page(steps_taken_++), pages_per_scrub).pages;
}

}  // namespace strake::storage
