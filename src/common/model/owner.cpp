#include "model/owner.hpp"

#include <algorithm>
#include <limits>

#include "base/codec.hpp"

namespace strake {

Owner Owner::parse(std::uint64_t bits) {
  const Owner owner(static_cast<Kind>(bits >> value_bits), bits & value_mask);
  const std::uint64_t most = owner.kind() == Kind::upload    ? value_mask
                             : owner.kind() == Kind::unknown ? 0
                                                             : std::numeric_limits<PageId>::max();
  if (owner.kind() > Kind::nobody || owner.value() > most) {
    throw Malformed("a page's owner is of an unknown kind");
  }
  return owner;
}

void add_order(RedoBuilder& redo, OwnerOrder order) {
  const std::uint64_t bits = order.owner.encoded();
  redo.patch(object_id(owner_orders, order.page), 0, std::as_bytes(std::span(&bits, 1)));
}

std::vector<OwnerOrder> orders_in(const PageRedo& redo) {
  constexpr std::size_t patch_header = 3 * sizeof(std::uint32_t);
  constexpr std::size_t order_size = patch_header + sizeof(std::uint64_t);
  std::vector<OwnerOrder> orders;
  orders.reserve(redo.records.size() / order_size);
  RedoBuilder again;
  for (Bytes rest = redo.records; rest.size() >= order_size; rest = rest.subspan(order_size)) {
    const OwnerOrder order{load<PageId>(rest.data()),
                           Owner::parse(load<std::uint64_t>(rest.data() + patch_header))};
    if (!order.owner.is_known() || (!orders.empty() && order.page <= orders.back().page)) break;
    add_order(again, orders.emplace_back(order));
  }
  // Only the builder knows how a record is laid out, so the records must be what it would write.
  const Redo expected = again.finish();
  if (orders.empty() || !std::ranges::equal(expected.pages().front().records, redo.records)) {
    throw Malformed("the page of owner orders has another record");
  }
  return orders;
}

const PageRedo* owner_redo_in(const Redo& part) {
  for (const PageRedo& redo : part.pages()) {  // Only one extent's pages can come before it.
    if (redo.page >= owner_orders) return redo.page == owner_orders ? &redo : nullptr;
  }
  return nullptr;
}

}  // namespace strake
