#include "tree/tree.hpp"

#include <array>

#include <fmt/core.h>
#include <strake/errors.hpp>
#include <strake/limits.hpp>

#include "base/probe.hpp"
#include "model/limits.hpp"
#include "tree/seeking.hpp"

namespace strake::tree {
namespace {

using client::Work;

// From far away, the end of a busy index may have moved on each time.
constexpr unsigned most_fresh_hints = 4;
constexpr std::size_t most_located = 32;  // Keys, in one visit to a leaf.

bool is_child(const std::optional<Branch>& lower, const Branch& upper) {
  return lower && lower->level() + 1 == upper.level();
}

[[noreturn]] void not_a_child(PageId page, PageId parent) {
  damaged(fmt::format("page {} lacks the branch that page {} leads to", page, parent));
}

Aim aim_for(Tree::Intent intent) {
  return intent == Tree::Intent::lookup ? Aim::lookup : Aim::lock;
}

// The buckets of the first few keys that are in the leaf. No two are the same.
SmallVector<ObjectId, most_located> buckets_in(const Leaf& leaf, PageId root,
                                               std::span<const Key> keys) {
  SmallVector<ObjectId, most_located> ids;
  for (const Key key : keys.first(std::min(keys.size(), most_located))) {
    const ObjectId id = object_id(leaf.page, Bucket::serial_for(root, key));
    if (!leaf.bounds.covers(key) || std::ranges::count(ids, id) > 0) break;
    ids.push_back(id);
  }
  return ids;
}

}  // namespace

void no_such_tree(PageId root) {
  throw NotFound(fmt::format("index {} does not exist: take its id from index()", root), {});
}

Tree Tree::create(Work& work, std::optional<PageId> at) {
  const PageId root = at ? *at : work.fresh_page(tree_file);
  const Tree tree(work, root);
  work.routes().note_reshaped();
  work.name_owner({root, tree.as_owner()});
  const Leaf first{.page = tree.fresh_node()};
  first.save(work);
  work.put(object_id(root, branch_serial), Kind::internal,
           Branch::build(1, true, std::array{Branch::Child{.page = first.page}}).bytes());
  return tree;
}

void Tree::destroy() const {
  work_->fingers().lift();
  work_->routes().note_reshaped();
  destroy(root_, root_branch(&Work::find_for_update));
  work_->erase(object_id(root_, existence_serial));
}

void Tree::destroy(PageId page, const Branch& branch) const {
  // A limited account may have spoilt its index, which must not keep that from being dropped. So
  // this reads no key, and passes over what is no child.
  for (std::size_t index = 0; index < branch.count(); ++index) {
    const PageId child = branch.page(index);
    if (branch.level() > 1) {
      const auto lower = this->branch(child, &Work::find);
      if (is_child(lower, branch)) destroy(child, lower.value());
      continue;
    }
    note_near(child);
    const Page leaf = work_->read_page(child);
    for (const Object& object : leaf.objects()) work_->erase(object_id(child, object.serial));
  }
  work_->erase(object_id(page, branch_serial));
}

void Tree::note_near(PageId page, Key key) const {
  if (!work_->is_view()) work_->sought_keys().note_near(page, root_, key);
}

std::optional<Branch> Tree::branch(PageId page, Read read) const {
  if (read != &Work::peek) note_near(page);
  return branch_in(page, (work_->*read)(object_id(page, branch_serial)));
}

Branch Tree::root_branch(Read read) const {
  const auto found = branch(root_, read);
  if (!found || !found->root()) no_such_tree(root_);
  return *found;
}

std::optional<Branch> Tree::lowest_branch(Key key, Read read, Bounds& bounds) const {
  auto node = branch(root_, read);
  if (!node || !node->root()) return std::nullopt;
  for (;;) {
    const std::size_t index = node->index_for(key);
    if (index > 0) bounds.low = node->low(index);
    if (index + 1 < node->count()) bounds.high = node->low(index + 1);
    if (node->level() == 1) return node;
    const auto lower = branch(node->page(index), read);
    if (!is_child(lower, *node)) return std::nullopt;
    node = lower.value();
  }
}

std::optional<PageId> Tree::descend(Key key, Read read) const {
  client::Fingers& fingers = work_->fingers();
  if (read == &Work::peek) {
    if (const auto leaf = fingers.leaf_for(root_, key)) return leaf;
  }
  Bounds bounds;
  const auto node = lowest_branch(key, read, bounds);
  if (!node) {
    fingers.lift();
    return std::nullopt;
  }
  const PageId leaf = node->child_for(key);
  fingers.set(root_, leaf, bounds);
  return leaf;
}

Tree::Pages Tree::read_leaves(Key start, Order order, const Bounds& bounds,
                              std::size_t most) const {
  Bounds of_first;
  const auto node = lowest_branch(start, &Work::peek, of_first);
  if (!node) return {};
  std::size_t index = node->index_for(start);
  const auto has_next = [&] {
    if (order == Order::descending) return index > 0 && node->low(index) > bounds.low;
    return index + 1 < node->count() && bounds.covers(node->low(index + 1));
  };
  std::vector<PageId> ids{node->page(index)};
  while (ids.size() < most && has_next()) {
    ids.push_back(node->page(order == Order::descending ? --index : ++index));
  }
  Pages pages;
  for (auto id = ids.begin(); Page & page : work_->read_pages(ids, false)) {
    pages.emplace(*id++, std::move(page));
  }
  return pages;
}

template <class HeaderOf>
Leaf Tree::leaf(Key key, std::optional<PageId> hint, HeaderOf header_of) const {
  const auto confirm = [&](std::optional<PageId> page) {
    if (page) note_near(*page, key);
    const auto found = page ? Leaf::parse(*page, header_of(*page)) : std::nullopt;
    if (found && found->donor != 0) note_near(found->donor, key);
    return found && found->bounds.covers(key) ? found : std::nullopt;
  };
  if (const auto hinted = confirm(hint)) return *hinted;
  // A lock on a branch would be in the way of every split below it, so that is the last resort.
  for (unsigned tries = 0; hint && tries < most_fresh_hints; ++tries) {
    probe<"hint of a leaf out of date">();
    auto newer = sight_leaf(key);
    if (!newer || newer == hint) newer = descend(key, &Work::peek_anew);
    if (std::exchange(hint, newer) == newer) break;
    if (const auto hinted = confirm(hint)) return *hinted;
  }
  std::ignore = root_branch(&Work::find);
  const std::optional<PageId> page = descend(key, &Work::find);
  if (const auto exact = confirm(page)) return *exact;
  damaged(page ? fmt::format("root {} leads to leaf {}, which does not cover the key", root_, *page)
               : fmt::format("a branch below root {} is missing", root_));
}

std::optional<PageId> Tree::likely_leaf(Key key) const {
  if (const auto sighted = sighted_leaf(key)) return sighted;
  const Seeking seeking(*work_, root_, {&key, 1}, Aim::scan);
  return descend(key, &Work::peek);
}

ObjectId Tree::noted_bucket(PageId page, Serial serial, Key key) const {
  const ObjectId bucket = object_id(page, serial);
  if (!work_->is_view()) work_->sought_keys().note(bucket, root_, key);
  return bucket;
}

void Tree::prefetch(std::span<const Key> keys, Intent intent) const {
  const bool few = work_->may_descend_remotely(keys.size());
  const std::vector<Key> rest = few ? sight_some(keys, intent) : std::vector<Key>();
  if (few) keys = rest;
  if (keys.empty()) return;
  const std::size_t before = work_->fetched_bytes();
  if (const auto moved = prefetch_as_hinted(keys); !moved.empty()) prefetch_as_hinted(moved);
  if (!few || work_->fetched_bytes() == before) return;
  // Each will pass for a hit.
  const std::size_t bytes = work_->fetched_bytes() - before;
  work_->note_miss(root_, bytes + (keys.size() * limits::page));
}

std::vector<Key> Tree::prefetch_as_hinted(std::span<const Key> keys) const {
  std::vector<std::pair<ObjectId, Key>> buckets;
  std::vector<ObjectId> ids;
  buckets.reserve(keys.size());
  ids.reserve(2 * keys.size());
  for (Seeking seeking(*work_, root_, keys); const Key key : keys) {
    if (const auto page = descend(key, &Work::peek)) {
      buckets.emplace_back(noted_bucket(*page, Bucket::serial_for(root_, key), key), key);
      if (ids.empty() || page_of(ids.back()) != page)
        ids.push_back(object_id(*page, header_serial));
      ids.push_back(buckets.back().first);
    }
    seeking.advance();
  }
  work_->prefetch(std::exchange(ids, {}));

  // Only a leaf's header says whether its donor, or another leaf, may have the key instead.
  std::vector<Key> moved;
  std::optional<Leaf> leaf;
  for (const auto& [bucket, key] : buckets) {
    const PageId page = page_of(bucket);
    const bool is_settled =
        leaf && leaf->page == page && leaf->donor == 0 && leaf->bounds.covers(key);
    if (is_settled || work_->find(bucket)) continue;
    leaf = Leaf::parse(page, work_->find(object_id(page, header_serial)));
    if (!leaf || !leaf->bounds.covers(key)) {
      if (descend(key, &Work::peek) == page) std::ignore = descend(key, &Work::peek_anew);
      moved.push_back(key);
    } else if (leaf->donor != 0) {
      ids.push_back(noted_bucket(leaf->donor, serial_of(bucket), key));
    }
  }
  if (!ids.empty()) work_->prefetch(ids);
  return moved;
}

Tree::Spot Tree::look_in(PageId page, Serial serial, Key key) const {
  noted_bucket(page, serial, key);
  const Bucket bucket(*work_, page, serial);
  return {bucket, bucket.find(key)};
}

void Tree::lock_both(PageId page, Serial serial, Key key) const {
  work_->prefetch(std::array{object_id(page, header_serial), noted_bucket(page, serial, key)});
}

Tree::Spot Tree::locate(Key key, Intent intent) const {
  const Seeking seeking(*work_, root_, {&key, 1}, aim_for(intent));
  const Serial serial = Bucket::serial_for(root_, key);
  const std::size_t before = work_->fetched_bytes();
  auto sighting = work_->routes().recall(root_, key);
  auto hint = sighting ? std::nullopt : work_->fingers().leaf_for(root_, key);
  if (hint && work_->fingers().note_return(root_)) work_->warm(*hint);
  const bool needs_header = sighting && sighting->locked_absent && intent == Intent::place;
  if (needs_header ? work_->may_descend_remotely(1)
                   : !sighting && !hint && is_for_server(key, serial)) {
    sight({&key, 1}, intent);
    sighting = work_->routes().recall(root_, key);
  }
  if (!sighting) {
    const Spot spot = locate_from(hint, serial, key, intent);
    work_->note_search(root_, before);
    return spot;
  }
  if (const auto spot = spot_as_sighted(*sighting, serial, key, intent)) return *spot;
  return locate_from(sighted_leaf(key), serial, key, intent);
}

Tree::Spot Tree::locate_from(std::optional<PageId> hint, Serial serial, Key key,
                             Intent intent) const {
  for (;; hint = sight_leaf(key)) {
    if (!hint) hint = descend(key, &Work::peek);
    if (hint) {
      if (intent != Intent::lookup) lock_both(*hint, serial, key);
      if (const Spot spot = look_in(*hint, serial, key); spot.value) return spot;
    }
    Spots spots;
    locate_by_header({&key, 1}, hint, intent, spots);
    if (!spots.empty()) return spots.front();
  }
}

void Tree::locate_some(std::span<const Key> keys, Intent intent, Spots& spots) const {
  spots.clear();
  if (keys.size() > 1 && !work_->routes().recall(root_, keys.front())) {
    const Seeking seeking(*work_, root_, keys.first(1), aim_for(intent));
    locate_by_header(keys, descend(keys.front(), &Work::peek), intent, spots);
  }
  if (spots.empty()) spots.push_back(locate(keys.front(), intent));
}

void Tree::locate_by_header(std::span<const Key> keys, std::optional<PageId> hint, Intent intent,
                            Spots& spots) const {
  const Leaf found = leaf(keys.front(), hint, [&](PageId page) {
    if (page != hint) lock_both(page, Bucket::serial_for(root_, keys.front()), keys.front());
    return work_->find(object_id(page, header_serial));
  });
  const auto ids = buckets_in(found, root_, keys);
  if (found.page != hint && ids.size() > 1) work_->prefetch({ids.data(), ids.size()});
  SmallVector<std::optional<Object>, most_located> stored(ids.size());
  if (found.page != hint) noted_bucket(found.page, serial_of(ids.front()), keys.front());
  work_->find_prefetched({ids.data(), ids.size()}, {stored.data(), stored.size()});

  SmallVector<KeyPrint, most_located> absent;
  for (std::size_t i = 0; i < ids.size(); ++i) {
    const Bucket bucket(ids[i], stored[i]);
    Spot& spot = spots.emplace_back(Spot{bucket, bucket.find(keys[i]), found.donor != 0});
    if (!spot.value && found.donor != 0) {
      if (const Spot left = look_in(found.donor, serial_of(ids[i]), keys[i]); left.value) {
        spot = left;
      }
    }
    if (!spot.value) absent.push_back(print_of(serial_of(ids[i]), keys[i]));
  }
  if (absent.empty()) return;
  // The header's lock may be traded for these keys, unless they are about to be placed.
  const client::HeaderLock header = work_->note_absences(
      found.page, root_, {absent.data(), intent == Intent::place ? 0 : absent.size()});
  for (Spot& spot : spots) spot.pinned = header == client::HeaderLock::pinned;
  if (header == client::HeaderLock::traded) spots.clear();
}

Tree::WholeLeaf Tree::whole_leaf(Key key, std::optional<PageId> hint, Pages* read) const {
  WholeLeaf whole;
  whole.leaf = leaf(key, hint, [&](PageId page) {
    const Page* known = read != nullptr ? find_in(*read, page) : nullptr;
    whole.page = known != nullptr ? *known : work_->read_page(page);
    if (known != nullptr) read->erase(page);
    return whole.page.find(header_serial);
  });
  return whole;
}

std::vector<Tree::Step> Tree::path(Key key) const {
  const auto read_at = [](unsigned level) {
    return level == 1 ? &Work::find_for_update : &Work::find;
  };
  const auto hint = branch(root_, &Work::peek);
  std::vector<Step> steps{{root_, root_branch(read_at(hint ? hint->level() : 1))}};
  while (steps.back().branch.level() > 1) {
    const Branch upper = steps.back().branch;
    const PageId page = upper.child_for(key);
    const auto lower = branch(page, read_at(upper.level() - 1));
    if (!is_child(lower, upper)) not_a_child(page, steps.back().page);
    steps.push_back({page, lower.value()});
  }
  return steps;
}

}  // namespace strake::tree
