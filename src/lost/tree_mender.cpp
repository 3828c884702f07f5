#include "lost/tree_mender.hpp"

#include <strake/text.hpp>

#include "api/catalogue.hpp"
#include "api/index_ids.hpp"

namespace strake::lost {
namespace {

using tree::Branch;

std::optional<Branch> branch_in(const Page& page) {
  const auto object = page.find(tree::branch_serial);
  return object ? std::optional(Branch(object->bytes)) : std::nullopt;
}

// Short keys of different trees often share a hash, so it must be the key's own bucket.
bool is_of_tree(const Page& page, const tree::Item& item, PageId root) {
  const auto bucket = page.find(tree::Bucket::serial_for(root, item.key));
  const std::byte* const key = bytes_of(item.key).data();
  return bucket && key >= bucket->bytes.data() &&
         key <= bucket->bytes.data() + bucket->bytes.size();
}

bool cuts_index_names(std::span<const TreeMender::Hole> holes) {
  return std::ranges::count(holes, api::roots::indexes, &TreeMender::Hole::root) > 0;
}

// They point into the page.
std::vector<tree::Item> items_of(const Page& page, PageId root) {
  std::vector<tree::Item> items;
  tree::collect(page, {}, items);
  std::erase_if(items, [&](const tree::Item& item) { return !is_of_tree(page, item, root); });
  return items;
}

// Says whether it met no damage.
bool gather_keys(const Wreck& wreck, PageId root, PageId id,
                 std::map<tree::Value, std::string>& keys) {
  const Page page = wreck.page(id);
  for (const tree::Item& item : items_of(page, root)) keys[item.value] = item.key;
  bool sound = !wreck.damaged().contains(id);
  if (const auto branch = branch_in(page)) {
    for (const auto& child : branch->children())
      sound &= gather_keys(wreck, root, child.page, keys);
  } else if (id == root && root < system_pages) {
    sound &= gather_keys(wreck, root, root + 1, keys);
  }
  return sound;
}

}  // namespace

std::map<tree::Value, std::string> surviving_keys(const Wreck& wreck, PageId root) {
  std::map<tree::Value, std::string> keys;
  if (gather_keys(wreck, root, root, keys)) return keys;
  wreck.for_each_tree_page([&](PageId id) {
    const Page page = wreck.page(id);
    for (const tree::Item& item : items_of(page, root)) keys[item.value] = item.key;
  });
  return keys;
}

std::map<tree::Value, std::string> surviving_indexes(const Wreck& wreck) {
  std::map<tree::Value, tree::Value> drawn;
  for (const auto& [root, key] : surviving_keys(wreck, api::roots::index_ids)) {
    drawn[api::number_in(key)] = root;
  }
  wreck.for_each_tree_page([&](PageId root) {
    if (const auto id = api::noted_id(wreck.page(root))) drawn[*id] = root;
  });
  std::map<tree::Value, std::string> names;
  for (const auto& [id, name] : surviving_keys(wreck, api::roots::indexes)) {
    if (drawn.contains(id)) {
      names[drawn[id]] = name;
    } else if (id < api::least_drawn_index) {
      names[id] = name;
    }
  }
  return names;
}

std::vector<TreeMender::Hole> TreeMender::mend() {
  for (PageId root = api::roots::names; root <= api::roots::index_ids; root += 2)
    roots_.insert(root);
  for (const auto& [root, name] : surviving_indexes(wreck_))
    roots_.insert(static_cast<PageId>(root));
  // An index whose name is lost can still be used by its id.
  wreck_.for_each_tree_page([&](PageId id) {
    const Page page = wreck_.page(id);
    if (const auto branch = branch_in(page); branch && branch->root()) roots_.insert(id);
  });
  for (const PageId root : roots_) walk({root, root});
  if (cuts_index_names(lost_leaves_) || cuts_index_names(lost_branches_)) walk_nameless_roots();
  if (lost_branches_.empty()) return lost_leaves_;

  const std::vector<Stray> strays = find_strays();
  while (!lost_branches_.empty()) {
    for (Hole& hole : std::exchange(lost_branches_, {})) rebuild(std::move(hole), strays);
  }
  // A client's outdated branch may still lead to an empty leaf that was not found again.
  for (const Stray& stray : strays) {
    if (reached_.contains(stray.page)) continue;
    update_.erase(
        object_id(stray.page, stray.level == 0 ? tree::header_serial : tree::branch_serial));
  }
  return lost_leaves_;
}

bool TreeMender::may_have_lost_an_index() const {
  return cuts_index_names(lost_leaves_) && !astray().empty();
}

std::vector<PageId> TreeMender::astray() const {
  std::vector<PageId> pages;
  std::ranges::copy_if(wreck_.damaged(), std::back_inserter(pages), [&](PageId page) {
    return wreck_.file_of(page) == tree_file && !reached_.contains(page);
  });
  return pages;
}

// A damaged page that nothing leads to was a root if its number is the seed of some key's hash.
void TreeMender::walk_nameless_roots() {
  const std::vector<PageId> suspects = astray();
  if (suspects.empty()) return;
  for (const Stray& stray : find_strays()) {
    const Page page = wreck_.page(stray.page);
    std::vector<tree::Item> items;
    tree::collect(page, {}, items);
    if (items.empty()) continue;
    for (const PageId root : suspects) {
      if (is_of_tree(page, items.front(), root) && roots_.insert(root).second) walk({root, root});
    }
  }
}

void TreeMender::walk(const Hole& node) {
  reached_.insert(node.page);
  if (node.level == 0) return fit_leaf(node);
  const Page page = wreck_.page(node.page);
  if (const auto branch = branch_in(page)) {
    walk_children(node, *branch);
  } else if (wreck_.damaged().contains(node.page)) {
    lost_branches_.push_back(node);
  } else if (node.page < system_pages) {
    walk({node.root, node.page + 1, 0});
  }
}

void TreeMender::walk_children(const Hole& node, const Branch& branch) {
  auto children = branch.children();
  const bool widened = std::exchange(children.front().low, node.low) != node.low;
  if (widened) {
    update_.put(object_id(node.page, tree::branch_serial), Kind::internal,
                Branch::build(branch.level(), branch.root(), children).bytes());
  }
  for (std::size_t i = 0; i < children.size(); ++i) {
    const tree::Key high = i + 1 < children.size() ? children[i + 1].low : tree::Key(node.high);
    walk({node.root, children[i].page, branch.level() - 1, std::string(children[i].low),
          std::string(high)});
  }
}

void TreeMender::fit_leaf(const Hole& node) {
  if (wreck_.damaged().contains(node.page)) lost_leaves_.push_back(node);
  const Page page = wreck_.page(node.page);
  const auto found = tree::Leaf::parse(node.page, page.find(tree::header_serial));
  const tree::Leaf fitted{node.page, found ? found->donor : 0, {node.low, node.high}};
  if (found != fitted) fitted.save(update_);
}

std::vector<TreeMender::Stray> TreeMender::find_strays() const {
  std::vector<Stray> strays;
  wreck_.for_each_tree_page([&](PageId id) {
    if (reached_.contains(id)) return;
    const Page page = wreck_.page(id);
    const auto leaf = tree::Leaf::parse(id, page.find(tree::header_serial));
    if (const auto branch = branch_in(page)) {
      strays.push_back({id, branch->level(), std::string(branch->low(0))});
    } else if (leaf && page.count() > 0) {
      strays.push_back({id, 0, std::string(leaf->bounds.low)});
    }
  });
  std::ranges::sort(strays, {}, &Stray::low);
  return strays;
}

bool TreeMender::belongs(PageId page, PageId root) const {
  std::map<tree::Value, std::string> keys;
  gather_keys(wreck_, root, page, keys);
  return !keys.empty();
}

void TreeMender::rebuild(Hole hole, std::span<const Stray> strays) {
  std::vector<Stray> below;
  std::ranges::copy_if(strays, std::back_inserter(below), [&](const Stray& stray) {
    return tree::Bounds{hole.low, hole.high}.covers(stray.low) && !reached_.contains(stray.page) &&
           belongs(stray.page, hole.root);
  });
  if (!hole.level)
    hole.level = below.empty() ? 1 : std::ranges::max(below, {}, &Stray::level).level + 1;
  const unsigned level = hole.level.value();

  std::vector<Branch::Child> children;
  for (const Stray& stray : below) {
    if (stray.level + 1 == level) children.push_back({stray.low, stray.page});
  }
  const bool found_again = !children.empty();
  if (!found_again) children.push_back({.page = empty_subtree(hole, level - 1)});
  children.front().low = hole.low;
  const Buffer branch = Branch::build(level, hole.page == hole.root, children);
  update_.put(object_id(hole.page, tree::branch_serial), Kind::internal, branch.bytes());
  if (found_again) walk_children(hole, Branch(branch.bytes()));

  // Where a lower node is lost too, nothing may be left to say what it covered.
  if (!astray().empty()) lost_leaves_.push_back(std::move(hole));
}

PageId TreeMender::empty_subtree(const Hole& hole, unsigned level) {
  const PageId page = update_.fresh_page(tree_file);
  if (level == 0) {
    tree::Leaf{page, 0, {hole.low, hole.high}}.save(update_);
  } else {
    const std::array child{Branch::Child{hole.low, empty_subtree(hole, level - 1)}};
    update_.put(object_id(page, tree::branch_serial), Kind::internal,
                Branch::build(level, false, child).bytes());
  }
  return page;
}

}  // namespace strake::lost
