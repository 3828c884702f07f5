// How a Reader has the server descend the busy part of a tree.
#include "base/probe.hpp"
#include "engine/reading/reader.hpp"

namespace strake::client {

bool Reader::is_busy(PageId node) {
  const Lock lock = participant_.lock();
  participant_.raise_failure();
  if (!client_.current_->session.known_trees().is_busy(node, client_.now())) return false;
  const PageCache::Copy* copy = client_.cache_.find(node);
  const Part* taken = part_of(node);
  return (copy == nullptr || !copy->tracked() || !copy->known.is_all()) &&
         (taken == nullptr || !taken->known.is_all());
}

std::optional<PageId> Reader::lock_in_leaf(PageId from, tree::Key key, Serial bucket) {
  Lock lock = participant_.lock();
  participant_.raise_failure();
  if (!footprint_.locking) return std::nullopt;
  const protocol::PageRequest of_donor{from, ObjectSet(bucket), true, protocol::Keep::no};
  std::vector wanted{of_donor, of_donor};
  wanted.front().objects.add(tree::header_serial);

  footprint_.locking_a_leaf = true;  // If the wait throws, the transaction has failed.
  const auto call = participant_.ask(protocol::Fetch{
      .key = footprint_.key, .pages = wanted, .descent = {{from, std::string(key)}}});
  protocol::Reply& reply = participant_.await(lock, *call);
  footprint_.locking_a_leaf = false;
  if (!footprint_.locking) return std::nullopt;
  for (auto request = wanted.begin(); auto& page : expect<protocol::Pages>(reply).pages) {
    request->page = page.page;
    hold_fetched(*request++, {std::move(page.content), std::move(page.covers), page.size}, true);
  }
  return wanted.front().page;
}

std::optional<protocol::Excerpt> Reader::excerpt(PageId from, tree::Key key, bool descending) {
  Lock lock = participant_.lock();
  participant_.raise_failure();
  const std::uint32_t keys = client_.current_->session.known_trees().take_excerpt_keys();
  const auto call = participant_.ask(protocol::Fetch{
      .key = footprint_.key, .descent = {{from, std::string(key), keys, descending}}});
  return std::move(expect<protocol::Pages>(participant_.await(lock, *call)).excerpt);
}

}  // namespace strake::client
