#include "engine/cache/leaf_reads.hpp"

#include "engine/cache/leaf_sizes.hpp"
#include "model/bucket.hpp"
#include "model/stub.hpp"

namespace strake::client {

bool is_tree_node(const Page& image) {
  return image.count() > 0 && image[0].kind == Kind::internal && !holds_chunk(image);
}

bool may_be_tree_node(const Part& part) {
  return part.image.count() == 0 ? !part.known.is_all() : is_tree_node(part.image);
}

Unlocked unlocked_reads(const Part& part, bool has_header, bool calm) {
  if (!may_be_tree_node(part)) return Unlocked::anything;
  // Whoever reshapes the leaf must first ask for that lock, and the answer discloses every read.
  if (has_header) return calm ? Unlocked::absences : Unlocked::keys;
  const Page& image = part.image;
  const bool has_keys = image.lower_bound(tree::first_bucket_serial) < image.count();
  if (!has_keys || part.page_size > tree::full_leaf) return Unlocked::nothing;
  // A thin leaf that has been used again and again is likely to have no neighbour to merge with.
  if (calm && tree::donor_in(image.find(tree::header_serial)) == 0) return Unlocked::absences;
  const bool no_upkeep_is_due = part.page_size > tree::thin_node && part.page_size <= limits::page;
  return no_upkeep_is_due ? Unlocked::keys : Unlocked::nothing;
}

bool is_key_at_home(const Page& leaf, Serial serial) {
  // An empty part passes for a leaf's, until an update adds the objects that it has locked.
  if (!is_tree_node(leaf)) return false;
  auto bucket = serial >= tree::first_bucket_serial ? leaf.find(serial) : std::nullopt;
  if (!bucket) return false;
  if (leaf.serial(0) != tree::header_serial) return true;
  Bytes high = leaf[0].bytes;
  tree::take<PageId>(high);
  return high.empty() || tree::take<tree::Value>(bucket->bytes).second < text_of(high);
}

}  // namespace strake::client
