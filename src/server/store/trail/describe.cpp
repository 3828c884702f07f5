#include "store/trail/describe.hpp"

#include <fmt/format.h>

#include "base/containers.hpp"
#include "model/branch.hpp"
#include "model/redo_record.hpp"

namespace strake::trail {
namespace {

// A root never moves, and is a branch for as long as its tree exists.
bool erases_branch(const PageRedo& redo) {
  bool erased = redo.clears;
  for (Bytes rest = redo.records; redo.erases && !rest.empty();) {
    const RedoRecord record = RedoRecord::take(rest);
    if (record.object.serial == tree::branch_serial)
      erased = record.operation == RedoRecord::Operation::erase;
  }
  return erased;
}

using ChangedTree = std::pair<PageId, Item::Kind>;

// Of the library's own trees, only those of names matter to users.
std::optional<ChangedTree> tree_changed_by(const PageRedo& redo, Owner owner) {
  const PageId root = owner.kind() == Owner::Kind::tree ? static_cast<PageId>(owner.value()) : 0;
  const bool has_names =
      root == object_names_root || root == file_names_root || root == index_names_root;
  if (owner.is_known() && root < system_pages && !has_names) return std::nullopt;
  const bool drops = root == redo.page && root >= system_pages && erases_branch(redo);
  return ChangedTree(root, drops ? Item::Kind::dropped_tree : Item::Kind::tree);
}

void pack_objects(const PageRedo& redo, FileId file, EntryPacker& packer) {
  const std::optional<ObjectSet> held = redo.emptied_of();
  if (redo.clears) {
    const Serial own = fmt::underlying(file);
    packer.add({Item::Kind::emptied, redo.page, own, own + (held ? 1 : 0)});
    if (redo.empties && !held) return;
  }
  for (const auto [first, last] : (held ? *held : redo.objects).ranges())
    packer.add({Item::Kind::objects, redo.page, first, last});
}

Note note_for(const AccountAdded& added) {
  return {.event = fmt::format("the account {} is added", added.name)};
}
Note note_for(const AccountRevoked& revoked) {
  return {.event = fmt::format("the account {} is revoked", revoked.name)};
}
Note note_for(const ArchiveSetting& archive) {
  return {.event = archive.stopped ? "the archive is stopped" : "the archive is set"};
}
Note note_for(const NotedGrantChange& noted) { return noted.note; }
Note note_for(const auto& /*replacement*/) {
  return {.event = "all accounts are renewed, by an upgrade, a load or `strake rekey`"};
}

}  // namespace

void pack_items(std::span<const Redo* const> parts, const storage::PageOwners& owners,
                EntryPacker& packer) {
  SmallVector<ChangedTree, 32> trees;
  for (const Redo* part : parts) {
    for (const PageRedo& redo : part->pages()) {
      const FileId file = owners.file_of(redo.page).value_or(chunk_file);
      if (!is_system(file)) {
        pack_objects(redo, file, packer);
      } else if (file == tree_file) {
        const auto tree = tree_changed_by(redo, owners.owner_of(redo.page));
        if (tree && (trees.empty() || trees.back() != tree)) trees.push_back(*tree);
      }
    }
  }
  std::ranges::sort(trees);
  trees.erase(std::ranges::unique(trees).begin(), trees.end());
  for (const auto& [root, kind] : trees) packer.add({kind, root});
}

Note note_of(const AccountRecord& record) {
  return std::visit([](const auto& change) { return note_for(change); }, record.change);
}

}  // namespace strake::trail
