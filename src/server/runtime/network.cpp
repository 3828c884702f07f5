#include "runtime/network.hpp"

#include <fmt/core.h>

#include "runtime/complaints.hpp"

namespace strake::server {

// Dealing touches memory of every connection, which the core has no time for.
void Network::put(std::vector<Delivery> deliveries) {
  net::asio::post(dealer_,
                  [this, deliveries = std::move(deliveries)]() mutable { deal(deliveries); });
}

void Network::deal(std::span<Delivery> deliveries) {
  for (auto& [id, delivered] : deliveries) {
    std::visit(
        [this, id = id]<class Item>(Item& item) {
          if constexpr (std::is_same_v<Item, Guest>) {
            adopt(id, std::move(item));
          } else if (const auto* connection = find_in(connections_, id)) {
            (*connection)->deliver(std::move(item));
            if (std::is_same_v<Item, Close>) connections_.erase(id);
          }
        },
        delivered);
  }
  threads_.wake();
}

void Network::adopt(ConnectionId id, Guest guest) {
  const std::string address = guest.address;
  try {
    connections_.emplace(id, std::make_shared<Connection>(id, std::move(guest), services_));
  } catch (const std::exception& error) {
    complain(address, fmt::format("the server cannot serve it: {}", error.what()));
    services_.core.submit(Closed{id});
  }
}

void Network::oust(ConnectionId id) {
  net::asio::post(dealer_, [this, id] {
    if (const auto* connection = find_in(connections_, id))
      (*connection)->deliver(Connection::Oust{});
  });
}

void Network::dismiss_all() {
  // The work keeps a thread going until the connections do.
  net::asio::post(dealer_, [this, work = make_work_guard(dealer_.get_inner_executor().context())] {
    for (const auto& [id, connection] : std::exchange(connections_, {})) {
      connection->deliver(core::Outgoing{protocol::Failure{
          protocol::Cause::unavailable, "the server is stopping; try again once it is back"}});
      connection->deliver(Close{});
    }
  });
  threads_.wake();
  threads_.join();
}

}  // namespace strake::server
