// How a Work tells the server whose the pages of its trees and chunks are.
#include <fmt/format.h>
#include <strake/errors.hpp>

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

// A chunk's owner may be named before the chunk is written. If the transaction then aborts, the
// page is like that of an erased chunk: empty, and never handed out again.
void Work::send_excess_orders(std::span<Redo> parts) {
  const auto part = std::ranges::find_if(parts, owner_redo_in);
  if (part == parts.end()) return;
  const std::vector<OwnerOrder> orders = orders_in(*owner_redo_in(*part));
  if (orders.size() <= limits::owner_orders) return;
  std::vector<OwnerOrder> ahead;
  RedoBuilder rest;
  for (const PageRedo& redo : part->pages()) {
    if (redo.page != owner_orders) {
      rest.copy(redo);
      continue;
    }
    for (const OwnerOrder order : orders) {
      const bool too_many = orders.size() - ahead.size() > limits::owner_orders;
      too_many&& order.owner.kind() == Owner::Kind::chunk ? ahead.push_back(order)
                                                          : add_order(rest, order);
    }
  }
  *part = rest.finish();
  for (std::span<const OwnerOrder> left = ahead; !left.empty();) {
    const auto batch = left.first(std::min(left.size(), limits::owner_orders));
    participant_.enclose_during([&] { commit_orders(batch); });
    left = left.subspan(batch.size());
  }
}

void Work::commit_orders(std::span<const OwnerOrder> orders) {
  Work naming(client_, {.label = "naming the owners of pages"});
  check_writable();  // So both are of the session that was handed the pages.
  naming.participant_.enclose(false);
  for (const OwnerOrder order : orders) naming.name_owner(order);
  try {
    naming.commit();
  } catch (const OutcomeUnknown&) {
    throw Unavailable(
        "the server did not answer, and the transaction did not commit; run it again");
  } catch (const Misuse&) {
    throw LimitExceeded(fmt::format(
        "a transaction that locks the database may outgrow its pages with {} objects; split it up",
        limits::owner_orders));
  }
}

std::optional<std::uint64_t> Work::limited_tag() {
  const Lock lock = participant_.lock();
  participant_.raise_failure();
  return client_.current_->session.limited_tag();
}

}  // namespace strake::client
