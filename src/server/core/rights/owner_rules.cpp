#include "core/rights/owner_rules.hpp"

#include <fmt/format.h>

#include "base/codec.hpp"
#include "core/rights/commit_redo.hpp"
#include "model/aside.hpp"

namespace strake::core {
namespace {

using protocol::Cause;
using protocol::Failure;

bool suits_page(OwnerOrder order, const SpaceMap& space) {
  const auto [page, owner] = order;
  const bool is_fixed = extent_of(page) < system_files && page % extent_pages < system_pages;
  if (is_fixed || !space.issued(object_id(page, 0))) return false;
  const FileId file = space[extent_of(page)].file;
  if (owner.kind() == Owner::Kind::nobody) return is_system(file);
  return file == (owner.kind() == Owner::Kind::tree ? tree_file : chunk_file);
}

bool may_replace(Owner present, Owner named) {
  using enum Owner::Kind;
  if (!present.is_known() || present == named) return true;
  if (present.kind() == nobody || named.kind() == nobody) return true;
  return present.kind() == upload && named.kind() == published;
}

bool changes_its_stub_too(PageId page, const CommitRedo& commit,
                          const storage::PageOwners& owners) {
  using enum Owner::Kind;
  Owner owner = owners.owner_of(page);
  if (owner.kind() == chunk && owners.file_of(owner.page()) == chunk_file) {
    page = owner.page();
    owner = owners.owner_of(page);
  }
  if (owner.kind() == upload) {
    const PageRedo* record = commit.find(page);
    return record != nullptr && record->objects.contains(record_serial);
  }
  const bool has_stub = owner.kind() == chunk || owner.kind() == published;
  return !has_stub || commit.find(owner.page()) != nullptr;
}

// `strake lost` sets damaged chunks aside, puts them back, and erases those that no stub lists.
bool is_salvage(const CommitRedo& commit, const SpaceMap& space) {
  const auto other_page = [&](const PageRedo& redo) {
    const bool is_chunk = space[extent_of(redo.page)].file == chunk_file;
    return is_chunk && !redo.objects.contains(record_serial) ? std::nullopt
                                                             : std::optional(redo.page);
  };
  return commit.find(set_aside_orders) != nullptr || !commit.first_objection(other_page);
}

}  // namespace

std::optional<Failure> refusal_of_owners(Role writer, std::span<const Redo> leading_parts,
                                         const Redo& last_part, const SpaceMap& space,
                                         const storage::PageOwners& owners) try {
  const CommitRedo commit(leading_parts, last_part, owners);
  for (const OwnerOrder order : commit.orders()) {
    if (!suits_page(order, space) || !may_replace(owners.owner_of(order.page), order.owner)) {
      return Failure{
          Cause::misuse,
          fmt::format("the redo gives page {} an owner that it cannot have", order.page)};
    }
  }
  const auto stray = commit.first_objection([&](const PageRedo& redo) {
    const bool is_chunk = space[extent_of(redo.page)].file == chunk_file;
    return is_chunk && !changes_its_stub_too(redo.page, commit, owners) ? std::optional(redo.page)
                                                                        : std::nullopt;
  });
  if (!stray || (writer == Role::administrator && is_salvage(commit, space))) return std::nullopt;
  return Failure{Cause::corrupt,
                 fmt::format("a large object or upload lists page {}, which is another object's; "
                             "nothing was saved",
                             *stray)};
} catch (const Malformed& error) {
  return Failure{Cause::misuse, error.what()};
}

}  // namespace strake::core
