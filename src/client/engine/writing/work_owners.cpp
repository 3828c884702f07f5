// How a Work tells the server whose the pages of its trees and chunks are.
#include "base/codec.hpp"
#include "engine/writing/work.hpp"

namespace strake::client {

PageId Work::fresh_page(Owner owner) {
  const PageId page = fresh_page(owner.kind() == Owner::Kind::tree ? tree_file : chunk_file);
  name_owner({page, owner});
  return page;
}

void Work::name_owner(OwnerOrder order) {
  write(owner_orders,
        {.serial = order.page, .kind = Kind::internal, .bytes = encode(order.owner), .offset = 0});
}

std::optional<std::uint64_t> Work::limited_tag() {
  const Lock lock = participant_.lock();
  participant_.raise_failure();
  return client_.current_->session.limited_tag();
}

}  // namespace strake::client
