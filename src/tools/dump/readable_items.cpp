#include "dump/readable_items.hpp"

namespace strake::dump {
namespace {

constexpr std::size_t items_between_releases = 4096;

// Where the key's leaf ends, or the first branch above it that cannot be read. Nothing at the end.
std::optional<std::string> end_of_node(const tree::Tree& tree, tree::Key key) {
  std::optional<std::string> end;
  PageId id = tree.root();
  for (unsigned above = ~0U; above > 1;) {
    const Page page = tree.work().read_page(id);
    if (!page.whole()) break;
    const auto branch = tree::branch_in(id, page.find(tree::branch_serial));
    if (!branch || branch->level() >= above) break;
    const std::size_t child = branch->index_for(key);
    if (child + 1 < branch->count()) end = branch->low(child + 1);
    above = branch->level();
    id = branch->page(child);
  }
  return end;
}

}  // namespace

void for_each_readable_item(const tree::Tree& tree,
                            const std::function<void(const tree::Item&)>& each,
                            const std::function<void(const tree::Bounds&, const Corrupt&)>& lost) {
  std::string from;
  const auto read_up_to = [&](const std::optional<std::string>& end) -> std::optional<Corrupt> {
    try {
      tree::Cursor cursor(tree, from, end);
      for (std::size_t count = 1; const tree::Item* item = cursor.next(); ++count) {
        from.assign(item->key) += '\0';
        each(*item);
        if (count % items_between_releases == 0) tree.work().release();
      }
      return std::nullopt;
    } catch (const Corrupt& error) {
      return error;
    }
  };
  // After a failure it goes a leaf at a time.
  for (bool more = read_up_to(std::nullopt).has_value(); more;) {
    const auto end = end_of_node(tree, from);
    const std::string high = end.value_or("");
    if (const auto error = read_up_to(end)) lost({from, high}, *error);
    tree.work().release();
    from = high;
    more = end.has_value();
  }
}

}  // namespace strake::dump
