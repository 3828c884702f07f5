#pragma once
#include "client/participant.hpp"

namespace strake::client {

// An update's requests for serials. Each costs a round trip and a force. So if a session has been
// creating objects near others, one goes beside the fetches for an extent that it is moving into.
// Every call needs the client's mutex.
class SerialOrders {
 public:
  SerialOrders(Client& client, Participant& participant)
      : client_(client), participant_(participant) {}

  void note_fetch(PageId page);
  // Waits for a block of the extent's serials.
  [[nodiscard]] protocol::Serials collect(Client::Lock& lock, ExtentIndex extent);
  [[nodiscard]] bool empty() const { return orders_.empty(); }
  // Leaves the blocks that have come, and were not collected, for later transactions.
  void bequeath(IdPool& ids) const;

 private:
  struct Order {
    unsigned pages_fetched = 0;
    std::shared_ptr<Call> call;
  };

  Client& client_;
  Participant& participant_;
  HashMap<ExtentIndex, Order> orders_;
  unsigned ahead_ = 0;
};

}  // namespace strake::client
