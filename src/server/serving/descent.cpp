#include "serving/descent.hpp"

#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "model/bucket.hpp"

namespace strake::serving {
namespace {

struct FoundLeaf {
  PageId page = 0;
  PageView image;
  tree::LeafHeader header;
};

// Sets `on_disk` to the leaf, if only that is not in memory.
std::optional<FoundLeaf> find_leaf(PageSource& source, PageId page, tree::Key key,
                                   PageId& on_disk) try {
  bool is_leaf = false;
  for (unsigned level = 0; level < tree::most_levels; ++level) {
    const auto image = source.find(page);
    if (!image && is_leaf) on_disk = page;
    if (!image) break;
    if (const auto branch = tree::branch_in(page, image->find(tree::branch_serial))) {
      page = branch->child_for(key);
      is_leaf = branch->level() == 1;
      continue;
    }
    const auto header = image->find(tree::header_serial);
    if (!header || header->kind != Kind::internal) break;
    const FoundLeaf leaf{page, *image, tree::LeafHeader::parse(header->bytes)};
    return leaf.header.bounds.covers(key) ? std::optional(leaf) : std::nullopt;
  }
  return std::nullopt;
} catch (const Corrupt&) {
  return std::nullopt;
}

struct StoredKey {
  tree::Key key;
  Bytes item;
};

void list_keys(const PageView& page, const tree::Bounds& bounds, std::vector<StoredKey>& keys) {
  ObjectSet buckets;
  buckets.add({tree::first_bucket_serial, std::numeric_limits<Serial>::max()});
  keys.reserve(keys.size() + page.count());
  page.for_each_in(buckets, [&](const Object& bucket) {
    for (Bytes rest = bucket.bytes; !rest.empty();) {
      const std::byte* begin = rest.data();
      const tree::Key key = tree::take<tree::Value>(rest).second;
      if (bounds.covers(key)) keys.push_back({key, {begin, rest.data()}});
    }
  });
}

// Keeps the first `count` in the scan's order, and narrows the bounds to those.
void keep_first(std::vector<StoredKey>& keys, std::ptrdiff_t count, bool descending,
                tree::Bounds& bounds) {
  if (std::ssize(keys) <= count) return;
  probe<"excerpt cut short">();
  const auto cut = descending ? keys.end() - count : keys.begin() + count;
  std::ranges::nth_element(keys, cut, {}, &StoredKey::key);
  (descending ? bounds.low : bounds.high) = cut->key;
  descending ? keys.erase(keys.begin(), cut) : keys.erase(cut, keys.end());
}

}  // namespace

void aim_at_leaf(PageSource& source, protocol::Fetch& fetch) try {
  const protocol::Descent& descent = fetch.descent.value();
  for (std::size_t i = 0; i < descent.count(); ++i) {
    PageId on_disk = 0;
    const auto leaf = find_leaf(source, descent.from, descent.key_at(i), on_disk);
    if (on_disk != 0) fetch.pages[2 * i].page = fetch.pages[(2 * i) + 1].page = on_disk;
    if (!leaf) continue;
    probe<"leaf found for an update">();
    fetch.pages[2 * i].page = leaf->page;
    fetch.pages[(2 * i) + 1].page = leaf->header.donor != 0 ? leaf->header.donor : leaf->page;
  }
} catch (const SnapshotExpired&) {
  return;  // Later commits have overtaken it. The fetch gets the pages that it named.
}

std::optional<protocol::Excerpt> excerpt_for(PageSource& source,
                                             const protocol::Descent& descent) try {
  PageId on_disk = 0;
  const auto leaf = find_leaf(source, descent.from, descent.key, on_disk);
  if (!leaf) return std::nullopt;
  const std::string after = descent.key + '\0';
  auto [donor, bounds] = leaf->header;
  (descent.descending ? bounds.high : bounds.low) = descent.descending ? after : descent.key;

  std::vector<StoredKey> keys;
  list_keys(leaf->image, bounds, keys);
  if (donor != 0) {
    const auto left = source.find(donor);
    if (!left) return std::nullopt;
    probe<"excerpt of a leaf with a donor">();
    list_keys(*left, bounds, keys);
  }
  keep_first(keys, descent.keys, descent.descending, bounds);

  probe<"excerpt of a busy leaf">();
  protocol::Excerpt excerpt{std::string(bounds.low), std::string(bounds.high)};
  for (const StoredKey& key : keys) excerpt.items += text_of(key.item);
  return excerpt;
} catch (const Corrupt&) {
  return std::nullopt;
}

}  // namespace strake::serving
