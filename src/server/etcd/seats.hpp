#pragma once
#include "cluster/membership.hpp"
#include "etcd/gateway.hpp"

// Who takes part in an etcd cluster. Calls that ask it throw Unavailable.
namespace strake::etcd {

struct Seat {
  std::string id;
  cluster::Name name;  // Empty until its process has started.
  std::string url;
  bool learner = false;
};

[[nodiscard]] std::vector<Seat> list_seats(Gateway& gateway, const std::stop_token& stop);
void remove_seat(Gateway& gateway, const Seat& seat, const std::stop_token& stop);

// Removes the seats of `self`, whose voter is dead, and of those that are not among `members`. Then
// it adds one for `self` as a learner, whose absence cannot stop the others. Gives all the seats.
[[nodiscard]] std::vector<Seat> enrol(Gateway& others, const cluster::Address& self,
                                      const std::vector<cluster::Address>& members,
                                      const std::stop_token& stop);
// etcd refuses it until the learner has caught up.
[[nodiscard]] Request promotion_of(const Seat& learner);

}  // namespace strake::etcd
