#include "engine/reading/serial_orders.hpp"

#include "base/probe.hpp"

namespace strake::client {
namespace {

// Fewer are a glance at one object and its neighbours.
constexpr unsigned pages_that_show_a_move = 3;
// They are guesses, and count against the requests that a session may have waiting.
constexpr unsigned most_ahead = 4;

}  // namespace

void SerialOrders::note_fetch(PageId page) {
  const IdPool& ids = client_.current_->ids;
  if (ahead_ == most_ahead || !ids.has_serials() || ids.file_of(page)) return;
  Order& order = orders_[extent_of(page)];
  if (++order.pages_fetched != pages_that_show_a_move) return;
  probe<"serials ordered ahead">();
  ++ahead_;
  order.call = client_.ask(protocol::TakeSerials{extent_of(page)});
}

std::shared_ptr<Call> SerialOrders::take(ExtentIndex extent) {
  std::shared_ptr<Call> call = std::exchange(orders_[extent].call, nullptr);
  return call ? call : client_.ask(protocol::TakeSerials{extent});
}

void SerialOrders::bequeath(IdPool& ids) const {
  for (const auto& [extent, order] : orders_) {
    if (!order.call || !order.call->reply) continue;
    if (const auto* serials = std::get_if<protocol::Serials>(&*order.call->reply)) {
      ids.add_serials(extent, *serials);
    }
  }
}

}  // namespace strake::client
