#include "api/index_ids.hpp"

#include "api/catalogue.hpp"

namespace strake::api {
namespace {

void record_drawn_id(Attempt::Open& open, std::uint32_t id, PageId page) {
  assign_key(open, roots::index_ids, key_of(page), 0);
  assign_key(open, roots::index_ids, key_of(id), page);
  open.known_index = {IndexId{id}, page};
}

// `find` looks a key up in roots::index_ids.
template <class Find>
PageId find_root(client::Work& work, IndexId index, Find find) {
  const auto id = static_cast<std::uint32_t>(index);
  tree::Value root = id;
  if (id >= least_drawn_index || is_drawn(work.id_origin())) {
    root = find(key_of(id)).value_or(id);
  }
  if (root < system_pages) tree::no_such_tree(id);
  return static_cast<PageId>(root);
}

}  // namespace

PageId root_of(client::Work& work, IndexId index) {
  return find_root(work, index,
                   [&](tree::Key key) { return tree::Tree(work, roots::index_ids).find(key); });
}

PageId root_of(Attempt::Open& open, IndexId index) {
  if (!open.known_index || open.known_index->first != index) {
    const auto find = [&](tree::Key key) { return find_key(open, roots::index_ids, key); };
    open.known_index = {index, find_root(open.work, index, find)};
  }
  return open.known_index->second;
}

IndexId new_index(Attempt::Open& open) {
  const Serial origin = open.work.id_origin();
  if (!is_drawn(origin)) return IndexId{open.keys.create()};
  // No page is handed out twice, so only an earlier history can have had the id.
  for (;;) {
    const PageId root = open.work.fresh_page(tree_file);
    const std::uint32_t id = (origin + root) | least_drawn_index;
    if (find_key(open, roots::index_ids, key_of(id))) continue;
    open.keys.create(root);
    record_drawn_id(open, id, root);
    return IndexId{id};
  }
}

void load_drawn_index(Attempt::Open& open, IndexId index) {
  record_drawn_id(open, static_cast<std::uint32_t>(index), open.keys.create());
}

}  // namespace strake::api
