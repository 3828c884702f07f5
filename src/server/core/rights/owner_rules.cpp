#include "core/rights/owner_rules.hpp"

#include <fmt/format.h>

#include "base/codec.hpp"
#include "core/rights/commit_redo.hpp"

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

bool may_name(OwnerOrder order, const storage::PageOwners& owners) {
  using enum Owner::Kind;
  const Owner present = owners.owner_of(order.page);
  if (present == order.owner || order.owner.kind() == nobody) return true;
  const Owner deciding = owners.owner_of(owners.deciding_page(order.page));
  if (!deciding.is_known() || deciding.kind() == nobody) return true;
  return present.kind() == upload && order.owner.kind() == published;
}

}  // namespace

std::optional<Failure> refusal_of_owners(std::span<const Redo> leading_parts, const Redo& last_part,
                                         const SpaceMap& space,
                                         const storage::PageOwners& owners) try {
  const CommitRedo commit(leading_parts, last_part, owners);
  for (const OwnerOrder order : commit.orders()) {
    if (!suits_page(order, space) || !may_name(order, owners)) {
      return Failure{
          Cause::misuse,
          fmt::format("the redo gives page {} an owner that it cannot have", order.page)};
    }
  }
  return std::nullopt;
} catch (const Malformed& error) {
  return Failure{Cause::misuse, error.what()};
}

}  // namespace strake::core
