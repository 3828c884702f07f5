#include "tree/seeking.hpp"

#include <strake/limits.hpp>

namespace strake::tree {

Seeking::Seeking(client::Work& work, PageId root, std::span<const Key> keys, Aim aim)
    : wishes_(work.wishes()),
      root_(root),
      keys_(keys),
      aim_(aim == Aim::scan && !work.is_view() ? Aim::lock : aim) {
  if (wishes_.seeker == nullptr) wishes_.seeker = this;
}

Seeking::~Seeking() {
  if (wishes_.seeker == this) wishes_.seeker = nullptr;
}

std::vector<protocol::Seek> Seeking::seeks(const client::Holdings& holdings) const {
  std::vector<protocol::Seek> seeks;
  for (const Key key : keys_.first(std::min(keys_.size(), limits::seeks_per_fetch))) {
    if (key.size() > max_key) continue;  // A scan may begin at a key of any length.
    const Serial bucket = aim_ == Aim::scan ? header_serial : Bucket::serial_for(root_, key);
    if (const auto gap = first_gap(holdings, root_, key, bucket)) {
      seeks.push_back({*gap, std::string(key), bucket, aim_ == Aim::lookup && keys_.size() == 1});
    }
  }
  return seeks;
}

std::optional<PageId> first_gap(const client::Holdings& holdings, PageId root, Key key,
                                Serial bucket) {
  PageId page = root;
  for (unsigned level = std::numeric_limits<unsigned>::max(); level > 1;) {
    const Page* image = holdings.image_with(object_id(page, branch_serial));
    if (image == nullptr) return page;
    const auto branch = branch_in(page, image->find(branch_serial));
    if (!branch || branch->level() >= level) return std::nullopt;
    level = branch->level();
    page = branch->child_for(key);
  }
  const Page* leaf = holdings.image_with(object_id(page, bucket));
  if (leaf != nullptr && leaf->find(bucket)) return std::nullopt;
  const Page* header = holdings.image_with(object_id(page, header_serial));
  if (leaf == nullptr || header == nullptr) return page;
  const PageId donor = donor_in(header->find(header_serial));
  if (donor == 0 || holdings.image_with(object_id(donor, bucket)) != nullptr) return std::nullopt;
  return page;
}

}  // namespace strake::tree
