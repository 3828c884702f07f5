#pragma once
#include <deque>

#include <boost/asio/steady_timer.hpp>

#include "cluster/register.hpp"
#include "runtime/stranger.hpp"

namespace strake::server {

// Deals with the clients that come to a member while it does not serve. If another leads, they are
// sent there. If none does they wait, so that a failover finds their handshakes done. For the
// door's thread.
class Reception {
 public:
  explicit Reception(net::asio::io_context& context) : patrol_timer_(context) { patrol(); }

  void receive(Guest guest, protocol::Hello hello);
  void on_revoked(std::string_view account);
  // Which other member leads, if any does.
  void direct_to(std::optional<cluster::Address> primary);
  // What a client that cannot wait is told.
  [[nodiscard]] protocol::Failure direction() const;
  // Gives up those that wait, now that this member serves.
  [[nodiscard]] std::vector<Stranger::Greeting> release();

 private:
  struct Waiting {
    Stranger::Greeting greeting;
    Time deadline;
  };

  void send_on(Guest& guest) const;
  void patrol();

  net::asio::steady_timer patrol_timer_;
  std::optional<cluster::Address> primary_;
  std::deque<Waiting> waiting_;
};

}  // namespace strake::server
