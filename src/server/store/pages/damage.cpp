#include "store/pages/damage.hpp"

#include <algorithm>
#include <ranges>

#include <fmt/format.h>

#include "base/codec.hpp"

namespace strake::storage {
namespace {

const std::string* cause_of(const std::vector<DamagedImage>& images) {
  const auto found = std::ranges::find_if(images, [](auto& image) { return !image.cause.empty(); });
  return found == images.end() ? nullptr : &found->cause;
}

}  // namespace

void Damage::confirm(const DamagedImage& image) {
  const MutexLock lock(mutex_);
  const auto page = pages_.find(image.page);
  if (page == pages_.end() || image.cause.empty() || cause_of(page->second) != nullptr) return;
  const auto known = std::ranges::find(page->second, image.location, &DamagedImage::location);
  if (known == page->second.end()) return;
  known->cause = image.cause;
  encoded_bytes_ += image.cause.size();
  changed_ = true;
}

void Damage::add(DamagedImage image) {
  confirm(image);
  const MutexLock lock(mutex_);
  auto& known = pages_[image.page];
  if (std::ranges::count(known, image.location, &DamagedImage::location) > 0) return;
  slabs_.retain(Location(image.location));
  encoded_bytes_ += encoded_size(image);
  known.push_back(std::move(image));
  any_ = changed_ = true;
}

void Damage::restore(const std::vector<DamagedImage>& images) {
  const MutexLock lock(mutex_);
  pages_.clear();
  for (const DamagedImage& image : images) pages_[image.page].push_back(image);
  encoded_bytes_ = encoded_size(images);
  any_ = !pages_.empty();
}

void Damage::count_mend() {
  const MutexLock lock(mutex_);
  ++mends_;
  changed_ = true;
}

void Damage::mend(PageId page, CommitNumber commit) {
  if (!any_) return;
  const MutexLock lock(mutex_);
  const auto found = pages_.extract(page);
  if (!found) return;
  for (DamagedImage& image : found.mapped()) {
    keep(page, image.location, commit);
    slabs_.release(Location(image.location));
    mended_.push_back(std::move(image));
  }
  ++mends_;
  any_ = !pages_.empty();
  changed_ = true;
}

void Damage::keep_for_old_versions(PageId page, Location location, CommitNumber until) {
  const MutexLock lock(mutex_);
  keep(page, location.bits(), until);
}

void Damage::keep(PageId page, std::uint64_t location, CommitNumber until) {
  const auto [entry, added] = kept_.try_emplace({page, location}, until);
  if (added) slabs_.retain(Location(location));
  entry->second = std::max(entry->second, until);
  any_kept_ = true;
}

void Damage::drop_old_versions(PageId page, CommitNumber oldest) {
  if (!any_kept_) return;
  const MutexLock lock(mutex_);
  for (auto entry = kept_.lower_bound({page, 0});
       entry != kept_.end() && entry->first.first == page;) {
    const bool needed = oldest < entry->second;
    if (!needed) slabs_.release(Location(entry->first.second));
    entry = needed ? std::next(entry) : kept_.erase(entry);
  }
  any_kept_ = !kept_.empty();
}

bool Damage::has(PageId page) const {
  if (!any_) return false;
  const MutexLock lock(mutex_);
  return pages_.contains(page);
}

bool Damage::is_confirmed(PageId page) const {
  if (!any_) return false;
  const MutexLock lock(mutex_);
  const auto found = pages_.find(page);
  return found != pages_.end() && cause_of(found->second) != nullptr;
}

std::vector<std::uint64_t> Damage::locations(PageId page) const {
  const MutexLock lock(mutex_);
  std::vector<std::uint64_t> all;
  if (const auto found = pages_.find(page); found != pages_.end()) {
    for (const DamagedImage& image : found->second) all.push_back(image.location);
  }
  return all;
}

std::optional<PageId> Damage::next_after(PageId page) const {
  const MutexLock lock(mutex_);
  if (pages_.empty()) return std::nullopt;
  const auto next = pages_.upper_bound(page);
  return (next == pages_.end() ? pages_.begin() : next)->first;
}

void Damage::add_kept(PageVersion version, CommitNumber until) {
  const MutexLock lock(mutex_);
  if (of_revisions_.emplace(version, OfRevisions{until}).second)
    any_of_revisions_ = changed_ = true;
}

void Damage::confirm_kept(PageVersion version, const std::string& cause) {
  const MutexLock lock(mutex_);
  const auto found = of_revisions_.find(version);
  if (found != of_revisions_.end() && found->second.cause.empty()) found->second.cause = cause;
}

void Damage::remove_kept(PageVersion version) {
  if (!any_of_revisions_) return;
  const MutexLock lock(mutex_);
  if (of_revisions_.erase(version) == 0) return;
  ++mends_;
  any_of_revisions_ = !of_revisions_.empty();
  changed_ = true;
}

std::optional<PageVersion> Damage::next_kept_after(PageVersion version) const {
  const MutexLock lock(mutex_);
  if (of_revisions_.empty()) return std::nullopt;
  const auto next = of_revisions_.upper_bound(version);
  return (next == of_revisions_.end() ? of_revisions_.begin() : next)->first;
}

std::string Damage::summary_of(std::span<const RevisionInfo> revisions) const {
  for (const auto& [version, damage] : of_revisions_) {
    const auto first =
        std::ranges::lower_bound(revisions, version.commit, {}, &RevisionInfo::commit);
    if (damage.cause.empty() || first == revisions.end() || first->commit >= damage.until) continue;
    return fmt::format("revision {:?} has lost a page, so backups leave it out: {}",
                       first->revision.name, damage.cause);
  }
  return {};
}

std::string Damage::summary(std::span<const RevisionInfo> revisions) const {
  const MutexLock lock(mutex_);
  std::string first;
  std::size_t count = 0;
  for (const auto& images : std::views::values(pages_)) {
    const std::string* cause = cause_of(images);
    if (cause != nullptr && ++count == 1) first = *cause;
  }
  if (count == 0) return summary_of(revisions);
  return count == 1 ? first : fmt::format("{} pages are damaged. {}", count, first);
}

std::uint64_t Damage::begin_checkpoint() {
  const MutexLock lock(mutex_);
  for (const DamagedImage& image : std::exchange(mended_, {}))
    encoded_bytes_ -= encoded_size(image);
  changed_ = false;
  return mends_;
}

std::vector<DamagedImage> Damage::for_checkpoint() const {
  const MutexLock lock(mutex_);
  std::vector<DamagedImage> images = mended_;
  for (const auto& some : std::views::values(pages_)) {
    images.insert(images.end(), some.begin(), some.end());
  }
  return images;
}

}  // namespace strake::storage
