#include "core/rights/catalogue_names.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "model/bucket.hpp"

namespace strake::core {

// One pass over the catalogue. It reads only the leaves that have changed since the last.
struct CatalogueNames::Walk {
  CatalogueNames& names;
  bool from_disk;
  Snapshot state = names.store_.newest();

  void visit_branch(PageId root, PageId id, unsigned above) {
    const auto page = read(id);
    const auto branch = page ? tree::branch_in(id, page->find(tree::branch_serial)) : std::nullopt;
    if (!branch || branch->level() >= above) return;
    for (std::size_t index = 0; index < branch->count(); ++index) {
      branch->level() > 1 ? visit_branch(root, branch->page(index), branch->level())
                          : visit_leaf(root, branch->page(index));
    }
  }

  void visit_leaf(PageId root, PageId id) {
    const CommitNumber version = names.store_.version(id, state);
    if (const MutexLock lock(names.mutex_); names.leaves_seen_[id] == version && !from_disk) return;
    const auto page = read(id);
    if (!page) return;
    const MutexLock lock(names.mutex_);
    for (std::size_t i = page->lower_bound(tree::first_bucket_serial); i < page->count(); ++i) {
      for (Bytes rest = (*page)[i].bytes; !rest.empty();) {
        const auto [value, key] = tree::take<tree::Value>(rest);
        if (root == file_names_root) names.names_[{Resource::Kind::file, value}] = key;
        if (root == index_names_root) names.names_[{Resource::Kind::tree, value}] = key;
        if (root == index_ids_root && key.size() == sizeof(std::uint64_t)) {
          names.drawn_ids_[static_cast<PageId>(value)] = load<std::uint64_t>(bytes_of(key).data());
        }
      }
    }
    names.leaves_seen_[id] = version;
  }

  [[nodiscard]] std::optional<Page> read(PageId id) const {
    auto page = from_disk ? names.store_.read(id, state, /*bulk=*/false)
                          : names.store_.try_read(id, state, /*bulk=*/false);
    if (!page) names.lacking_ = true;
    return page && page->whole() ? page : std::nullopt;
  }
};

void CatalogueNames::learn(bool from_disk) {
  for (const PageId root : {file_names_root, index_names_root, index_ids_root}) {
    try {
      Walk{*this, from_disk}.visit_branch(root, root, tree::most_levels);
    } catch (const Error&) {
      continue;  // A number will do, and whoever needs the damaged page is told of it.
    }
  }
}

void CatalogueNames::read_ahead(bool eager) {
  if (!lacking_.exchange(false) && (has_read_ || !eager)) return;
  has_read_ = true;
  learn(/*from_disk=*/true);
}

std::optional<std::string> CatalogueNames::find(Resource resource) const {
  const MutexLock lock(mutex_);
  if (resource.kind == Resource::Kind::tree) {
    if (const auto* drawn = find_in(drawn_ids_, static_cast<PageId>(resource.id)))
      resource.id = *drawn;
  }
  const auto found = names_.find(resource);
  return found != names_.end() ? std::optional(found->second) : std::nullopt;
}

std::string CatalogueNames::describe(Resource resource) {
  using enum Resource::Kind;
  if (resource.kind == none)
    return "a page that belongs to no file or index. If it should, ask an administrator for "
           "`strake ls --survey`";
  if (resource.kind == upload) return "another account's upload";
  if (resource.kind == tree && resource.id < system_pages) return "the database's catalogue";
  auto name = find(resource);
  if (!name) {
    learn(/*from_disk=*/false);
    name = find(resource);
  }
  const char* noun = resource.kind == file ? "file" : "index";
  return name ? fmt::format("the {} {:?}", noun, *name) : fmt::format("{} {}", noun, resource.id);
}

}  // namespace strake::core
