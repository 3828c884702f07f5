#include "tree/tree.hpp"

#include <array>

#include <fmt/core.h>
#include <strake/errors.hpp>

namespace strake::tree {
namespace {

using client::Work;

// What an empty system page stands for.
Branch initial_root(PageId root) {
  // Never destroyed: a transaction may run during static destruction.
  static const auto& roots = []() -> const auto& {
    auto& all = *new std::array<Buffer, system_pages>;
    for (PageId page = 0; page < system_pages; ++page) {
      all[page] = Branch::build(1, true, std::array{Branch::Child{.page = page + 1}});
    }
    return all;
  }();
  return Branch(roots[root].bytes());
}

bool is_child(const std::optional<Branch>& lower, const Branch& upper) {
  return lower && lower->level() + 1 == upper.level();
}

}  // namespace

void no_such_tree(PageId root) {
  throw NotFound(fmt::format("index {} does not exist: take its id from index()", root), {});
}

Tree Tree::create(Work& work, std::optional<PageId> at) {
  const PageId root = at ? *at : work.fresh_page(tree_file);
  const Leaf first{.page = work.fresh_page(tree_file)};
  first.save(work);
  work.put(object_id(root, branch_serial), Kind::internal,
           Branch::build(1, true, std::array{Branch::Child{.page = first.page}}).bytes());
  return {work, root};
}

void Tree::destroy() const { destroy(root_, root_branch(&Work::find_for_update)); }

void Tree::destroy(PageId page, const Branch& branch) const {
  for (const Branch::Child& child : branch.children()) {
    if (branch.level() > 1) {
      const auto lower = this->branch(child.page, &Work::find);
      if (!is_child(lower, branch)) damaged();
      destroy(child.page, lower.value());
      continue;
    }
    note_near(child.page);
    const Page leaf = work_->read_page(child.page);
    for (const Object& object : leaf.objects()) work_->erase(object_id(child.page, object.serial));
  }
  work_->erase(object_id(page, branch_serial));
}

void Tree::note_near(PageId page, Key key) const {
  if (!work_->is_view()) work_->sought_keys().note_near(page, root_, key);
}

std::optional<Branch> Tree::branch(PageId page, Read read) const {
  if (read != &Work::peek) note_near(page);
  const auto object = (work_->*read)(object_id(page, branch_serial));
  if (object && object->kind == Kind::internal) return Branch(object->bytes);
  if (page < system_pages) return initial_root(page);
  return std::nullopt;
}

Branch Tree::root_branch(Read read) const {
  const auto found = branch(root_, read);
  if (!found || !found->root()) no_such_tree(root_);
  return *found;
}

std::optional<Branch> Tree::lowest_branch(Key key, Read read) const {
  auto node = branch(root_, read);
  if (!node || !node->root()) return std::nullopt;
  while (node->level() > 1) {
    const auto lower = branch(node->page(node->index_for(key)), read);
    if (!is_child(lower, *node)) return std::nullopt;
    node = lower.value();
  }
  return node;
}

std::optional<PageId> Tree::descend(Key key, Read read) const {
  const auto node = lowest_branch(key, read);
  return node ? std::optional(node->page(node->index_for(key))) : std::nullopt;
}

Tree::Pages Tree::read_leaves(const Bounds& bounds, std::size_t most) const {
  const auto node = lowest_branch(bounds.low, &Work::peek);
  if (!node) return {};
  const std::size_t first = node->index_for(bounds.low);
  std::vector<PageId> ids{node->page(first)};
  for (std::size_t i = first + 1; i < node->count() && ids.size() < most; ++i) {
    if (!bounds.covers(node->low(i))) break;
    ids.push_back(node->page(i));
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
  std::ignore = root_branch(&Work::find);
  if (const auto exact = confirm(descend(key, &Work::find))) return *exact;
  damaged();
}

Tree::Spot Tree::locate(Key key, bool likely_absent) const {
  const Serial serial = Bucket::serial_for(root_, key);
  const auto noted = [&](PageId page) {
    if (!work_->is_view()) work_->sought_keys().note(object_id(page, serial), root_, key);
    return page;
  };
  const auto look_in = [&](PageId page) {
    const Bucket bucket(*work_, noted(page), serial);
    return Spot{bucket, bucket.find(key)};
  };
  const auto hint = descend(key, &Work::peek);
  if (hint) {
    if (likely_absent)
      work_->prefetch(std::array{object_id(noted(*hint), header_serial), object_id(*hint, serial)});
    if (const Spot spot = look_in(*hint); spot.value) return spot;
  }
  const Leaf found =
      leaf(key, hint, [&](PageId page) { return work_->find(object_id(page, header_serial)); });
  Spot spot = look_in(found.page);
  if (spot.value || found.donor == 0) return spot;
  if (const Spot left = look_in(found.donor); left.value) return left;
  spot.draining = true;
  return spot;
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
    const PageId page = upper.page(upper.index_for(key));
    const auto lower = branch(page, read_at(upper.level() - 1));
    if (!is_child(lower, upper)) damaged();
    steps.push_back({page, lower.value()});
  }
  return steps;
}

}  // namespace strake::tree
