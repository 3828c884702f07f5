#include "store/pages/kept_images.hpp"

#include <algorithm>

namespace strake::storage {
namespace {

constexpr PageId group_pages = 16;
constexpr int commit_bits = 56;
constexpr CommitNumber last_commit = (CommitNumber{1} << commit_bits) - 1;

std::uint64_t key_in_group(PageId page, CommitNumber commit) {
  return std::uint64_t{page % group_pages} << commit_bits | std::min(commit, last_commit);
}

}  // namespace

KeptImage KeptImages::image_of(PageId page, Entry entry) const {
  KeptImage image{page, entry.key & last_commit, entry.location};
  if (const auto found = beneath_.find({page, image.commit}); found != beneath_.end()) {
    image.beneath = found->second;
  }
  return image;
}

std::optional<KeptImage> KeptImages::as_of(PageId page, CommitNumber commit) const {
  const auto* group = find_in(groups_, page / group_pages);
  if (group == nullptr) return std::nullopt;
  const auto later = std::ranges::upper_bound(*group, key_in_group(page, commit), {}, &Entry::key);
  if (later == group->begin() || later[-1].key < key_in_group(page, 0)) return std::nullopt;
  return image_of(page, later[-1]);
}

std::vector<KeptImage> KeptImages::of(PageId page) const {
  std::vector<KeptImage> images;
  const auto* group = find_in(groups_, page / group_pages);
  if (group == nullptr) return images;
  for (auto next = std::ranges::lower_bound(*group, key_in_group(page, 0), {}, &Entry::key);
       next != group->end() && next->key <= key_in_group(page, last_commit); ++next) {
    images.push_back(image_of(page, *next));
  }
  return images;
}

std::vector<PageId> KeptImages::pages() const {
  std::vector<PageId> all;
  for (const auto& [number, group] : groups_) {
    for (const Entry entry : group) {
      const PageId page = (number * group_pages) + static_cast<PageId>(entry.key >> commit_bits);
      if (all.empty() || all.back() != page) all.push_back(page);
    }
  }
  return all;
}

void KeptImages::put(KeptImage image) {
  std::vector<Entry>& group = groups_[image.page / group_pages];
  const std::uint64_t key = key_in_group(image.page, image.commit);
  auto place = std::ranges::lower_bound(group, key, {}, &Entry::key);
  if (place == group.end() || place->key != key) place = group.insert(place, Entry{key});
  place->location = image.location;
  beneath_.erase({image.page, image.commit});
  if (!image.beneath.empty()) beneath_[{image.page, image.commit}] = std::move(image.beneath);
}

void KeptImages::erase(const KeptImage& image) {
  std::vector<Entry>& group = groups_.at(image.page / group_pages);
  group.erase(
      std::ranges::lower_bound(group, key_in_group(image.page, image.commit), {}, &Entry::key));
  if (group.empty()) groups_.erase(image.page / group_pages);
  beneath_.erase({image.page, image.commit});
}

}  // namespace strake::storage
