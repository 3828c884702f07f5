#pragma once
#include "base/containers.hpp"
#include "runtime/connection.hpp"

namespace strake::server {

// The admitted connections, to which it passes the core's output.
class Network final : public Outlet {
 public:
  Network(CoreRunner& core, Readers& readers, std::size_t pool_bytes, Alarm& alarm,
          const std::vector<net::Cpus>& cpus)
      : pool_(pool_bytes, [this](ConnectionId id) { oust(id); }),
        threads_(cpus, alarm),
        services_{core, readers, pool_, threads_} {}

  void put(std::vector<Delivery> deliveries) override;
  void wake() override { threads_.wake(); }

  // Tells every client that the server is stopping, and waits until they are gone. Call it after
  // the core has stopped.
  void dismiss_all();

 private:
  void deal(std::span<Delivery> deliveries);
  void adopt(ConnectionId id, Guest guest);
  void oust(ConnectionId id);

  MessagePool pool_;
  NetworkThreads threads_;
  net::asio::strand<NetworkThreads::Executor> dealer_{threads_.executor_for(0)};
  Connection::Services services_;
  HashMap<ConnectionId, std::shared_ptr<Connection>> connections_;  // For the dealer.
};

}  // namespace strake::server
