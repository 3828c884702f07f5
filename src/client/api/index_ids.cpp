#include "api/index_ids.hpp"

#include <strake/text.hpp>

#include "api/catalogue.hpp"

namespace strake::api {
namespace {

constexpr Serial note_serial = 4;
static_assert(note_serial > tree::branch_serial && note_serial < tree::existence_serial);

// The note is made with the root, so any copy of the page that has the root settles it.
bool has_drawn_id(client::Work& work, PageId root) {
  if (work.with_known_trees([&](auto& known) { return known.has_own_id(root); })) return false;
  const ObjectId note = object_id(root, note_serial);
  const auto branch = tree::branch_in(root, work.peek(object_id(root, tree::branch_serial)));
  if (!branch || !branch->root()) {
    tree::Tree(work, root).require();
    return work.find(note).has_value();
  }
  if (work.peek(note)) return true;
  work.with_known_trees([&](auto& known) { known.note_own_id(root); });
  return false;
}

}  // namespace

PageId root_of(client::Work& work, IndexId index) {
  const auto id = static_cast<std::uint32_t>(index);
  if (id >= least_drawn_index) {
    if (const auto root = tree::Tree(work, roots::index_ids).find(key_of(id))) {
      return static_cast<PageId>(*root);
    }
  }
  if (id < system_pages || has_drawn_id(work, id)) tree::no_such_tree(id);
  return id;
}

PageId root_of(Attempt::Open& open, IndexId index, std::span<const tree::Key> keys, tree::Aim aim) {
  if (open.known_index && open.known_index->first == index) return open.known_index->second;
  std::optional<tree::Seeking> seeking;
  if (const auto id = static_cast<std::uint32_t>(index); id < least_drawn_index) {
    seeking.emplace(open.work, id, keys, aim);
  }
  const PageId root = root_of(open.work, index);
  if (root != static_cast<PageId>(index)) open.key_errors.note_root(index, root);
  open.known_index = {index, root};
  return root;
}

std::optional<std::uint64_t> noted_id(const Page& root) {
  const auto note = root.find(note_serial);
  return note ? std::optional(number_in(text_of(note->bytes))) : std::nullopt;
}

void record_drawn_id(client::Work& work, tree::Editor& editor, std::uint32_t id, PageId root) {
  const std::string key = key_of(id);
  editor.assign({work, roots::index_ids}, key, root);
  editor.place({work, roots::index_ids}, {});  // root_of() looks only in the tree.
  work.put(object_id(root, note_serial), Kind::internal, bytes_of(key));
}

IndexId make_index(Attempt::Open& open) {
  const PageId root = open.editor.create(open.work).root();
  const Serial origin = open.work.id_origin();
  if (!is_drawn(origin)) return IndexId{root};
  // No page is handed out twice, but an inherited index may have drawn the same.
  std::uint32_t id = (origin + root) | least_drawn_index;
  while (find_key(open, roots::index_ids, key_of(id))) id = (id + 1) | least_drawn_index;
  record_drawn_id(open.work, open.editor, id, root);
  return IndexId{id};
}

void make_index_at(Attempt::Open& open, IndexId index) {
  const auto id = static_cast<std::uint32_t>(index);
  if (id < least_drawn_index) {
    std::ignore = open.editor.create(open.work, id);
  } else {
    record_drawn_id(open.work, open.editor, id, open.editor.create(open.work).root());
  }
}

// A drawn id keeps its entry, which now leads to no tree, so that it is never drawn again.
void destroy_index(Attempt::Open& open, IndexId index) {
  const PageId root = root_of(open, index, tree::Key());
  open.known_index.reset();
  open.editor.destroy({open.work, root});
  if (root != static_cast<PageId>(index)) open.work.erase(object_id(root, note_serial));
}

}  // namespace strake::api
