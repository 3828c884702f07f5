#include "model/owner.hpp"

#include <algorithm>
#include <limits>

#include "base/codec.hpp"

namespace strake {

Owner Owner::parse(Encoded encoded) {
  const Owner owner(static_cast<Kind>(encoded.kind), encoded.value);
  if (owner.kind() > Kind::list || (!owner.is_known() && owner.value() != 0) ||
      (owner.kind() == Kind::tree && owner.value() > std::numeric_limits<PageId>::max())) {
    throw Malformed("a page's owner is of an unknown kind");
  }
  return owner;
}

void add_order(RedoBuilder& redo, OwnerOrder order) {
  redo.patch(object_id(owner_orders, order.page), 0, encode(order.owner).bytes());
}

std::vector<OwnerOrder> orders_in(const PageRedo& redo) {
  constexpr std::size_t patch_header = 3 * sizeof(std::uint32_t);
  constexpr std::size_t order_size = patch_header + Owner::stored_size;
  std::vector<OwnerOrder> orders;
  orders.reserve(redo.records.size() / order_size);
  RedoBuilder again;
  for (Bytes rest = redo.records; rest.size() >= order_size; rest = rest.subspan(order_size)) {
    const OwnerOrder order{load<PageId>(rest.data()),
                           decode<Owner>(rest.subspan(patch_header, Owner::stored_size))};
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
