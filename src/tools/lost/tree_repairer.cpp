#include "lost/tree_repairer.hpp"

#include <ranges>

#include <strake/text.hpp>

#include "api/catalogue.hpp"
#include "api/index_ids.hpp"
#include "tree/editor.hpp"
#include "tree/reshape.hpp"

namespace strake::lost {
namespace {

using tree::Branch;

std::optional<Branch> branch_in(const Page& page) {
  const auto object = page.find(tree::branch_serial);
  return object ? std::optional(Branch(object->bytes)) : std::nullopt;
}

std::optional<tree::Leaf> leaf_in(PageId id, const Page& page) {
  return tree::Leaf::parse(id, page.find(tree::header_serial));
}

bool has_damaged_donor(const SalvageView& salvage_view, const tree::Leaf& leaf) {
  return leaf.donor != 0 && salvage_view.damaged().contains(leaf.donor);
}

// A system tree's first leaf stays its first.
bool is_first_system_leaf(PageId page) {
  return page % 2 == 1 && page > api::roots::names && page <= api::roots::index_ids + 1;
}

// They point into the page.
std::vector<tree::Item> items_of(const Page& page, PageId root) {
  std::vector<tree::Item> items;
  tree::collect(page, {}, items);
  std::erase_if(items, [&](const tree::Item& item) { return !is_of_tree(page, item, root); });
  return items;
}

// Says whether it met no damage.
bool gather_keys(const SalvageView& salvage_view, PageId root, PageId id,
                 std::map<tree::Value, std::string>& keys) {
  const Page page = salvage_view.page(id);
  for (const tree::Item& item : items_of(page, root)) keys[item.value] = item.key;
  bool sound = !salvage_view.damaged().contains(id);
  if (const auto branch = branch_in(page)) {
    for (const auto& child : branch->children())
      sound &= gather_keys(salvage_view, root, child.page, keys);
  } else if (id == root && root < system_pages) {
    sound &= gather_keys(salvage_view, root, root + 1, keys);
  }
  return sound;
}

// Of the indexes whose names are left.
std::set<PageId> named_roots(const SalvageView& salvage_view) {
  std::map<tree::Value, PageId> drawn;
  for (const auto& [root, key] : surviving_keys(salvage_view, api::roots::index_ids)) {
    drawn[api::number_in(key)] = static_cast<PageId>(root);
  }
  salvage_view.for_each_tree_page([&](PageId root) {
    if (const auto id = api::noted_id(salvage_view.page(root))) drawn[*id] = root;
  });
  std::set<PageId> roots;
  for (const auto& [id, name] : surviving_keys(salvage_view, api::roots::indexes)) {
    if (drawn.contains(id)) {
      roots.insert(drawn[id]);
    } else if (id < api::least_drawn_index) {
      roots.insert(static_cast<PageId>(id));
    }
  }
  return roots;
}

}  // namespace

// Short keys of different trees often share a hash, so it must be the key's own bucket.
bool is_of_tree(const Page& page, const tree::Item& item, PageId root) {
  const auto bucket = page.find(tree::Bucket::serial_for(root, item.key));
  const std::byte* const key = bytes_of(item.key).data();
  return bucket && key >= bucket->bytes.data() &&
         key <= bucket->bytes.data() + bucket->bytes.size();
}

std::map<tree::Value, std::string> surviving_keys(const SalvageView& salvage_view, PageId root) {
  std::map<tree::Value, std::string> keys;
  if (gather_keys(salvage_view, root, root, keys)) return keys;
  salvage_view.for_each_tree_page([&](PageId id) {
    const Page page = salvage_view.page(id);
    for (const tree::Item& item : items_of(page, root)) keys[item.value] = item.key;
  });
  return keys;
}

std::vector<TreeRepairer::Hole> TreeRepairer::mend() {
  for (const PageId page : salvage_view_.damaged()) {
    if (salvage_view_.file_of(page) == tree_file && page != check_out_page) unplaced_.insert(page);
  }
  for (const PageId root : known_roots()) {
    if (has_all_branches(root)) {
      fit_tree(root);
    } else {
      take_apart(root, broken_[root]);
    }
  }
  if (broken_.empty() && unplaced_.empty()) return holes_;

  for (Node& piece : take_strays()) place(std::move(piece));
  for (auto& [root, pieces] : broken_) {
    build(root, std::move(pieces));
    fit_tree(root);
  }
  if (!unplaced_.empty() || unplaced_heir_) std::ranges::move(gaps_, std::back_inserter(holes_));
  return holes_;
}

bool TreeRepairer::may_have_lost_a_name() const {
  return std::ranges::count(holes_, api::roots::indexes, &Hole::root) > 0;
}

// That takes a root and a leaf.
bool TreeRepairer::may_have_lost_an_index() const {
  return may_have_lost_a_name() && unplaced_.size() >= 2;
}

void TreeRepairer::recover_bequests() {
  tree::Editor editor(/*beside_others=*/false);
  for (const auto& [root, donor, key, value] : bequests_) {
    const tree::Tree tree(update_, root);
    if (tree.find(key)) continue;
    tree::Bucket(update_, donor, tree::Bucket::serial_for(root, key))
        .save(update_, key, std::nullopt);
    editor.assign(tree, key, value);
  }
}

std::set<PageId> TreeRepairer::known_roots() const {
  std::set<PageId> roots = named_roots(salvage_view_);
  for (PageId root = api::roots::names; root <= api::roots::index_ids; root += 2) {
    roots.insert(root);
  }
  // An index whose name is lost can still be used by its id.
  salvage_view_.for_each_tree_page([&](PageId id) {
    const Page page = salvage_view_.page(id);
    if (const auto branch = branch_in(page); branch && branch->root()) roots.insert(id);
  });
  return roots;
}

bool TreeRepairer::has_all_branches(PageId page) const {
  const Page image = salvage_view_.page(page);
  const auto branch = branch_in(image);
  if (!branch) return !salvage_view_.damaged().contains(page);
  return branch->level() == 1 || std::ranges::all_of(branch->children(), [&](const auto& child) {
           return has_all_branches(child.page);
         });
}

std::vector<TreeRepairer::Node> TreeRepairer::nodes_of(const Node& piece) const {
  std::vector<Node> nodes{piece};
  for (std::size_t i = 0; i < nodes.size() && nodes[i].level > 0; ++i) {
    const Page page = salvage_view_.page(nodes[i].page);
    const auto branch = branch_in(page);
    if (!branch) tree::damaged("a piece that was to be kept lacks a branch");
    for (const auto& child : branch->children()) nodes.push_back({child.page, branch->level() - 1});
  }
  return nodes;
}

// Erases the branches that are above a lost one, and adds what hung from them.
void TreeRepairer::take_apart(PageId page, Pieces& pieces) {
  seen_.insert(page);
  unplaced_.erase(page);
  const Page image = salvage_view_.page(page);
  const auto branch = branch_in(image);
  if (!branch) return;
  if (has_all_branches(page)) {
    pieces.push_back({page, branch->level(), std::string(branch->low(0))});
    for (const Node& node : nodes_of(pieces.back())) seen_.insert(node.page);
    return;
  }
  for (const auto& child : branch->children()) take_apart(child.page, pieces);
  update_.erase(object_id(page, tree::branch_serial));
}

// What no known root leads to.
TreeRepairer::Pieces TreeRepairer::take_strays() {
  std::vector<Node> strays;
  salvage_view_.for_each_tree_page([&](PageId id) {
    if (seen_.contains(id) || (id < system_pages && !is_first_system_leaf(id))) return;
    const Page page = salvage_view_.page(id);
    if (const auto branch = branch_in(page)) {
      strays.push_back({id, branch->level()});
    } else if (const auto leaf = leaf_in(id, page)) {
      strays.push_back({id, 0, std::string(leaf->bounds.low)});
    }
  });
  std::ranges::stable_sort(strays, std::greater(), &Node::level);
  Pieces pieces;
  for (Node& stray : strays) {
    if (seen_.contains(stray.page)) continue;
    if (stray.level == 0) {
      pieces.push_back(std::move(stray));
    } else {
      take_apart(stray.page, pieces);
    }
  }
  return pieces;
}

// The seed of a key's hash is the page of its root. That is a broken tree's, or else a damaged
// page that nothing leads to.
void TreeRepairer::place(Node piece) {
  const std::vector<Node> nodes = nodes_of(piece);
  const auto give_to = [&](PageId root) {
    broken_[root].push_back(std::move(piece));
    unplaced_.erase(root);
  };
  for (const Node& node : nodes) {
    if (node.level > 0) continue;
    if (is_first_system_leaf(node.page)) return give_to(node.page - 1);
    const Page page = salvage_view_.page(node.page);
    std::vector<tree::Item> items;
    tree::collect(page, {}, items);
    if (items.empty()) continue;
    const auto fits = [&](PageId root) {
      return std::ranges::all_of(items,
                                 [&](const auto& item) { return is_of_tree(page, item, root); });
    };
    const auto roots = std::views::keys(broken_);
    if (const auto root = std::ranges::find_if(roots, fits); root != roots.end()) {
      give_to(*root);
    } else if (const auto lost = std::ranges::find_if(unplaced_, fits); lost != unplaced_.end()) {
      give_to(*lost);
    }
    return;
  }
  discard(nodes);
}

// They hold no key. A client's outdated branch may still lead to them, so they must not stay.
void TreeRepairer::discard(std::span<const Node> nodes) {
  for (const Node& node : nodes) {
    if (node.level > 0) {
      update_.erase(object_id(node.page, tree::branch_serial));
      continue;
    }
    const Page page = salvage_view_.page(node.page);
    if (const auto leaf = leaf_in(node.page, page)) {
      unplaced_heir_ |= has_damaged_donor(salvage_view_, *leaf);
      update_.erase(leaf->header());
    }
  }
}

// Level by level, each run of the lowest pieces gets branches above it.
void TreeRepairer::build(PageId root, Pieces pieces) {
  const tree::Tree tree(update_, root);
  if (pieces.empty()) {
    pieces.push_back({.page = tree.fresh_node()});
    tree::Leaf{.page = pieces.front().page}.save(update_);
    gaps_.push_back({root});
  }
  std::ranges::sort(pieces, {}, &Node::low);
  const auto children_of = [](std::span<const Node> run) {
    std::vector<Branch::Child> children;
    for (const Node& node : run) children.push_back({node.low, node.page});
    return children;
  };
  const unsigned top = std::ranges::max(pieces, {}, &Node::level).level;
  for (unsigned level = 0; level < top; ++level) {
    Pieces raised;
    for (auto next = pieces.begin(); next != pieces.end();) {
      const auto end =
          std::find_if(next, pieces.end(), [&](const Node& node) { return node.level > level; });
      if (end == next) {
        raised.push_back(*next++);
        continue;
      }
      const PageId page = tree.fresh_node();
      raised.push_back({page, level + 1, next->low});
      for (const auto& more :
           tree::spread(tree, page, level + 1, children_of({next, end}), false)) {
        raised.push_back({more.page, level + 1, std::string(more.low)});
      }
      next = end;
    }
    pieces = std::move(raised);
  }
  tree::spread(tree, root, top + 1, children_of(pieces), /*ascending=*/false);
}

// Makes its nodes' bounds agree, and cover every key.
void TreeRepairer::fit_tree(PageId root) {
  fit_branch(root, {root});
  if (root < system_pages && !seen_.contains(root + 1)) fit_leaf(root + 1, {root});
}

void TreeRepairer::fit_branch(PageId page, const Hole& range) {
  seen_.insert(page);
  unplaced_.erase(page);
  const Page image = salvage_view_.page(page);
  const auto branch = branch_in(image);
  if (!branch) return;  // A system tree's root is empty until its first leaf splits.
  auto children = branch->children();
  if (std::exchange(children.front().low, range.low) != range.low) {
    update_.put(object_id(page, tree::branch_serial), Kind::internal,
                Branch::build(branch->level(), branch->root(), children).bytes());
  }
  for (std::size_t i = 0; i < children.size(); ++i) {
    const tree::Key high = i + 1 < children.size() ? children[i + 1].low : tree::Key(range.high);
    const Hole part{range.root, std::string(children[i].low), std::string(high)};
    branch->level() == 1 ? fit_leaf(children[i].page, part) : fit_branch(children[i].page, part);
  }
}

void TreeRepairer::fit_leaf(PageId page, const Hole& range) {
  seen_.insert(page);
  unplaced_.erase(page);
  const Page image = salvage_view_.page(page);
  const auto found = leaf_in(page, image);
  const tree::Leaf fitted{page, found ? found->donor : 0, {range.low, range.high}};
  if (!found || salvage_view_.damaged().contains(page) ||
      has_damaged_donor(salvage_view_, *found)) {
    holes_.push_back(range);
  } else {
    const auto [low, high] = found->bounds;
    if (low != range.low) gaps_.push_back({range.root, range.low, std::string(low)});
    if (high != range.high) gaps_.push_back({range.root, std::string(high), range.high});
  }
  if (!range.high.empty()) {
    std::vector<tree::Item> left;
    tree::collect(image, {range.high, {}}, left);
    for (const auto& [key, value] : left) {
      bequests_.push_back({range.root, page, std::string(key), value});
    }
  }
  if (found != fitted) fitted.save(update_);
}

}  // namespace strake::lost
