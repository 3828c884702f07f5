#include "core/commit/refusal.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "core/commit/add_check.hpp"
#include "core/rights/access.hpp"
#include "core/rights/owner_rules.hpp"
#include "model/revision.hpp"

namespace strake::core {
namespace {

// What is set aside stays in memory and in every checkpoint, and giving it up is final.
std::optional<Failure> refusal_of_orders(const PageRedo& redo, Role role, const SpaceMap& space) {
  if (redo.page == revision_orders)
    return Failure{Cause::denied, "only the server writes revisions"};
  if (redo.page != set_aside_orders && redo.page != give_up_orders) return std::nullopt;
  if (role != Role::administrator) return only_administrators();
  if (redo.page == give_up_orders) return std::nullopt;
  for (const auto [first, last] : redo.objects.ranges()) {
    for (std::uint64_t page = first; page <= last; ++page) {
      if (redo.clears || !space.issued(object_id(static_cast<PageId>(page), 0))) {
        return Failure{Cause::misuse, "only pages that were handed out can be set aside"};
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Failure> refusal_of_part(const Session& writer, const Transaction& transaction,
                                       const Redo& part, const SpaceMap& space,
                                       const ClaimTable& claims, const Store& store) {
  if (part.size() > 0 && !may_write(writer.peer.role)) return read_only_account();
  if (transaction.redo_bytes + part.size() > limits::commit_redo) {
    return Failure{Cause::limit_exceeded, fmt::format("a transaction may write {} MiB; split it up",
                                                      limits::transaction_redo / limits::mib)};
  }
  for (const PageRedo& redo : part.pages()) {
    if (auto refused = refusal_of_stray_adds(redo, space)) return refused;
  }
  const bool follows = transaction.parts.empty() || part.size() == 0 ||
                       transaction.parts.back().pages().back().page < part.pages().front().page;
  const bool issued =
      std::ranges::all_of(part.pages(), [&](const PageRedo& page) { return space.issued(page); });
  if (!follows || !issued) {
    return Failure{Cause::misuse,
                   "the redo is out of order, or names ids that were never handed out"};
  }
  for (const PageRedo& redo : part.pages()) {
    if (auto refused = refusal_of_orders(redo, writer.peer.role, space)) return refused;
  }
  if (transaction.phase != Transaction::Phase::running) {  // This is its last part.
    if (auto refused = refusal_of_owners(transaction.parts, part, space, store.owners()))
      return refused;
  }
  // Before its locks can overrule the claim's holder.
  return claim_against(part, writer, claims);
}

std::optional<Failure> claim_against(const Redo& part, const Session& writer,
                                     const ClaimTable& claims) {
  if (!claims.may_obstruct()) return std::nullopt;
  const ObjectSet all = ObjectSet::all();
  for (const PageRedo& redo : part.pages()) {
    auto claimed = claims.obstacle(writer.id, redo.page, redo.clears ? all : redo.objects);
    if (!claimed) continue;
    if (claimed->cause != Cause::claimed || may_read(writer.rights.get(), redo.page))
      return claimed;
    // It may only add to the object, so the holder and the label are not its to know.
    return Failure{Cause::claimed,
                   fmt::format("object {} is claimed or checked out; try again later, or ask an "
                               "administrator who has it",
                               fmt::underlying(claimed->object)),
                   claimed->object};
  }
  return std::nullopt;
}

}  // namespace strake::core
