#include "model/revision.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace strake {

std::optional<std::chrono::system_clock::time_point> expiry_of(
    std::uint32_t id, std::span<const RevisionExpiry> all) {
  const auto found = std::ranges::find(all, id, &RevisionExpiry::id);
  return found != all.end() ? std::optional(found->time) : std::nullopt;
}

Redo redo_of(const RevisionOrder& order) {
  RedoBuilder redo;
  redo.patch(object_id(revision_orders, 0), 0, encode(order).bytes());
  return redo.finish();
}

std::optional<RevisionOrder> revision_order_in(const Redo& part) try {
  constexpr std::size_t patch_header = 3 * sizeof(std::uint32_t);
  if (part.pages().size() != 1) return std::nullopt;
  const PageRedo& redo = part.pages().front();
  if (redo.page != revision_orders || !redo.patches || redo.growth > 0) return std::nullopt;
  return decode<RevisionOrder>(redo.records.subspan(patch_header));
} catch (const Malformed&) {
  return std::nullopt;
}

}  // namespace strake
