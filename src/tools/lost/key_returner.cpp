#include "lost/key_returner.hpp"

#include <fmt/format.h>

#include "api/arguments.hpp"
#include "api/catalogue.hpp"
#include "api/index_ids.hpp"
#include "lost/catalogue_repairer.hpp"
#include "lost/tree_repairer.hpp"
#include "tree/cursor.hpp"
#include "tree/editor.hpp"

namespace strake::lost {
namespace {

namespace roots = api::roots;
using tree::Value;

class KeyReturner {
 public:
  KeyReturner(client::Work& update, std::span<const AsidePage> pages,
              std::vector<Finding>& findings)
      : update_(update), pages_(pages), findings_(findings) {
    for (const AsidePage& aside : pages) by_page_[{aside.page, aside.commit}] = &aside;
  }

  // Says whether it changed the catalogue.
  bool run() {
    find_trees();
    // All are judged first, since adding one key may split the leaf of the next.
    for (const AsidePage& aside : pages_) {
      if (was_erased(aside)) judge_keys(aside);
    }
    // A name needs its file, and of two values for a key the later one wins.
    std::ranges::stable_sort(returning_, std::greater(), [](const Returning& one) {
      return std::pair(one.root == roots::file_ids, one.commit);
    });
    std::map<PageId, std::size_t> counts;
    for (const Returning& one : returning_) {
      if (add(one)) ++counts[one.root];
    }
    for (const auto& [root, count] : counts) {
      tell(Fate::put_back, root, fmt::format("{} key{}", count, count == 1 ? "" : "s"));
    }
    const auto unread = [](const AsidePage& one) { return one.taken.is_all() && !one.objects; };
    if (std::ranges::any_of(pages_, unread)) {
      for (const auto& [root, lost] : revived_) set_nodes_aside(root);
    }
    return ids_returned_ || !revived_.empty() || counts.contains(roots::file_ids);
  }

 private:
  struct Returning {
    PageId root = 0;
    tree::Item item;
    CommitNumber commit = 0;  // That erased it.
  };

  static bool was_erased(const AsidePage& aside) { return aside.taken.is_all() && aside.objects; }

  [[nodiscard]] std::optional<PageId> root_of(Value index) {
    try {
      const PageId root = api::root_of(update_, static_cast<IndexId>(index));
      return tree::Tree(update_, root).exists() ? std::optional(root) : std::nullopt;
    } catch (const NotFound&) {
      return std::nullopt;
    }
  }

  void find_trees() {
    titles_ = {{roots::names, "the names of objects"},
               {roots::files, "the names of files"},
               {roots::indexes, "the names of indexes"}};
    for (PageId root = roots::names; root <= roots::index_ids; root += 2) trees_[root] = root;
    for (const auto& [name, index] : all_items(update_, roots::indexes)) {
      if (const auto root = root_of(index)) {
        trees_[*root] = *root;
        titles_[*root] = fmt::format("index {}", api::quoted(name));
      }
    }
    for (const AsidePage& aside : pages_) {
      if (!was_erased(aside)) continue;
      trees_.contains(aside.page) ? return_drawn_id(aside) : follow_root(aside);
    }
  }

  // An index that lost every trace of its drawn id has gone by its root's page since.
  void return_drawn_id(const AsidePage& aside) {
    const auto drawn = api::noted_id(*aside.objects);
    if (!drawn || api::noted_id(update_.read_page(aside.page))) return;
    if (tree::Tree(update_, roots::index_ids).find(api::key_of(*drawn))) {
      // Its id went to a new tree, and nothing has noted what users have unbound there.
      if (const auto root = root_of(*drawn); root && titles_.contains(*root)) {
        tell(Fate::left_aside, *root,
             fmt::format("its earlier keys are in {}. Bind those that you want, and drop that one",
                         titles_.at(aside.page)));
      }
      return;
    }
    api::record_drawn_id(update_, editor_, static_cast<std::uint32_t>(*drawn), aside.page);
    drop_stand_in({update_, roots::indexes}, "index", aside.page);
    ids_returned_ = true;
  }

  // If the page was the root of an index, that has moved, been dropped or been lost whole.
  void follow_root(const AsidePage& aside) {
    const auto branch = aside.objects->find(tree::branch_serial);
    if (!branch || !tree::Branch(branch->bytes).root()) return;
    const auto drawn = api::noted_id(*aside.objects);
    const Value index = drawn.value_or(aside.page);
    if (const auto root = root_of(index)) {
      trees_[aside.page] = *root;
      return;
    }
    const auto last_root = tree::Tree(update_, roots::index_ids).find(api::key_of(index));
    if (!aside.touched.empty() || last_root.value_or(aside.page) != aside.page) return;
    std::ignore = editor_.create(update_, aside.page);
    if (drawn)
      api::record_drawn_id(update_, editor_, static_cast<std::uint32_t>(index), aside.page);
    trees_[aside.page] = aside.page;
    titles_[aside.page] = fmt::format("index {}", index);
    revived_[aside.page] = aside.commit;
  }

  // More keys may follow, so the server must note what users do to the tree's new leaves.
  void set_nodes_aside(PageId root) {
    update_.erase(order_to_set_aside(root));
    std::string low;
    do {
      const auto [leaf, page] = tree::Tree(update_, root).whole_leaf(low);
      update_.erase(order_to_set_aside(leaf.page));
      low = leaf.bounds.high;
    } while (!low.empty());
  }

  // The commit that set aside the leaves which took the key over. If its tree was lost whole, that
  // is the one that made it again: no other sets a root aside without clearing it.
  [[nodiscard]] CommitNumber watched_since(const Returning& one) const {
    const auto lost = by_page_.find({one.root, one.commit});
    const auto next = lost == by_page_.end() ? lost : std::next(lost);
    const bool revival =
        next != by_page_.end() && next->second->page == one.root && !next->second->taken.is_all();
    return revival ? next->second->commit : one.commit;
  }

  void judge_keys(const AsidePage& aside) {
    std::vector<tree::Item> items;
    tree::collect(*aside.objects, {}, items);
    if (items.empty()) return;
    const auto owner = std::ranges::find_if(trees_, [&](const auto& tree) {
      return std::ranges::all_of(
          items, [&](const auto& item) { return is_of_tree(*aside.objects, item, tree.first); });
    });
    if (owner == trees_.end()) {
      findings_.push_back(
          {Fate::superseded, fmt::format("page {}: its index does not exist", aside.page)});
      return;
    }
    const PageId root = owner->second;
    // Erasing rebuilt the one, and the uploads of the other cannot go on.
    if (root == roots::index_ids || root == roots::uploads) return;
    for (const tree::Item& item : items) judge({root, item, aside.commit});
  }

  // An absent key may have been bound and unbound since. It has not, if the same leaf has covered
  // it all along, and its bucket there is untouched.
  void judge(const Returning& one) {
    const tree::Tree::Spot spot = tree::Tree(update_, one.root).locate(one.item.key);
    if (spot.value) {
      if (spot.value != one.item.value) tell(Fate::superseded, one, "it has been bound since");
      return;
    }
    // A key of an earlier loss may have been unbound before the tree was lost.
    const auto revived = revived_.find(one.root);
    if (revived != revived_.end() && revived->second == one.commit)
      return returning_.push_back(one);
    const auto leaf = by_page_.find({page_of(spot.bucket.id()), watched_since(one)});
    if (leaf == by_page_.end() || leaf->second->touched.contains(tree::header_serial)) {
      tell(Fate::left_aside, one, "its leaf has changed too much to tell whether it was unbound");
    } else if (leaf->second->touched.contains(serial_of(spot.bucket.id()))) {
      // Without its witness that was for another key, unless 0.3.0, which noted none, was serving.
      leaf->second->touched.contains(tree::witness_serial(one.item.key))
          ? tell(Fate::superseded, one, "it has been unbound since")
          : tell(Fate::left_aside, one, "a key with its hash hides whether it was unbound");
    } else {
      returning_.push_back(one);
    }
  }

  bool add(const Returning& one) {
    const tree::Tree tree(update_, one.root);
    const auto& [key, value] = one.item;
    const bool of_file = one.root == roots::files;
    if (!of_file && one.root != roots::indexes) return editor_.insert(tree, key, value);

    const bool exists =
        of_file ? tree::Tree(update_, roots::file_ids).find(api::key_of(value)).has_value()
                : root_of(value).has_value();
    if (!exists) tell(Fate::superseded, one, "what it named does not exist");
    if (!exists || !editor_.insert(tree, key, value)) return false;
    drop_stand_in(tree, of_file ? "file" : "index", value, key);
    return true;
  }

  void drop_stand_in(const tree::Tree& names, const char* noun, Value id, tree::Key kept = {}) {
    const std::string stand_in = stand_in_name(noun, id);
    std::optional<std::string> found;
    tree::Cursor cursor(names, stand_in, stand_in + ',');  // Which follows '+'.
    while (const tree::Item* item = cursor.next()) {
      if (item->value == id && item->key != kept) found = item->key;
    }
    if (found) editor_.erase(names, *found);
  }

  void tell(Fate fate, const Returning& one, const char* why) {
    tell(fate, one.root,
         fmt::format("key {} of {}: {}", api::quoted(one.item.key), one.item.value, why));
  }

  // The list of files' ids is the library's own, and their names speak for it.
  void tell(Fate fate, PageId root, const std::string& what) {
    if (root == roots::file_ids) return;
    findings_.push_back({fate, fmt::format("{}: {}", titles_.at(root), what)});
  }

  client::Work& update_;
  const std::span<const AsidePage> pages_;
  std::vector<Finding>& findings_;
  tree::Editor editor_{/*beside_others=*/false};
  std::map<std::pair<PageId, CommitNumber>, const AsidePage*> by_page_;
  std::map<PageId, PageId> trees_;  // From the root that seeded its keys' hashes to its root now.
  std::map<PageId, std::string> titles_;
  // Roots that this update has made again, and the commits that erased them.
  std::map<PageId, CommitNumber> revived_;
  std::vector<Returning> returning_;
  bool ids_returned_ = false;
};

}  // namespace

void return_keys(client::Work& update, const std::vector<Extent>& extents,
                 std::span<const AsidePage> pages, std::vector<Finding>& findings) {
  if (!KeyReturner(update, pages, findings).run()) return;
  // A file or an index may be back without its name.
  const SalvageView sound(update, extents, {});
  for (std::string& news : mend_catalogue(sound, update, {}, /*names_lost=*/true).news) {
    findings.push_back({Fate::superseded, std::move(news)});
  }
}

}  // namespace strake::lost
