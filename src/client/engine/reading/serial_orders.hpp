#pragma once
#include "engine/client.hpp"

namespace strake::client {

// An update's requests for serials. Each costs a round trip and a force. So if a session has been
// creating objects near others, one goes beside the fetches for an extent that it is moving into.
// Every call but empty() needs the client's mutex.
class SerialOrders {
 public:
  explicit SerialOrders(Client& client) : client_(client) {}

  void note_fetch(PageId page) STRAKE_REQUIRES(client_mutex);
  // A request for a block of the extent's serials, which may be on its way already.
  [[nodiscard]] std::shared_ptr<Call> take(ExtentIndex extent) STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] bool empty() const { return orders_.empty(); }
  // Leaves the blocks that have come, and were not collected, for later transactions.
  void bequeath(IdPool& ids) const;

 private:
  struct Order {
    unsigned pages_fetched = 0;
    std::shared_ptr<Call> call;
  };

  Client& client_;
  HashMap<ExtentIndex, Order> orders_;
  unsigned ahead_ = 0;
};

}  // namespace strake::client
