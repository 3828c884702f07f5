#include "etcd/seats.hpp"

#include "etcd/home.hpp"
#include "folder/member_file.hpp"

namespace strake::etcd {
namespace {

constexpr auto seat_patience = std::chrono::seconds(3);

std::vector<Seat> seats_in(const Json& reply) {
  std::vector<Seat> seats;
  for (const Json& listed : reply.at("members")) {
    seats.push_back({listed.at("ID"), listed.value("name", ""), listed.at("peerURLs").at(0),
                     listed.value("isLearner", false)});
  }
  return seats;
}

}  // namespace

std::vector<Seat> list_seats(Gateway& gateway, const std::stop_token& stop) {
  return seats_in(gateway.call({"/v3/cluster/member/list"}, seat_patience, stop));
}

void remove_seat(Gateway& gateway, const Seat& seat, const std::stop_token& stop) {
  gateway.call({"/v3/cluster/member/remove", {{"ID", seat.id}}}, seat_patience, stop);
}

std::vector<Seat> enrol(Gateway& others, const cluster::Address& self,
                        const std::vector<cluster::Address>& members, const std::stop_token& stop) {
  for (const Seat& seat : list_seats(others, stop)) {
    // A higher number is that of a member which has been added since the list was read.
    const bool replaced = std::ranges::count(members, seat.url, peer_url) == 0 &&
                          number_of(seat.name) < highest_number(members);
    if (seat.url != peer_url(self) && !replaced) continue;
    remove_seat(others, seat, stop);
  }
  const Json learner{{"peerURLs", Json::array({peer_url(self)})}, {"isLearner", true}};
  return seats_in(others.call({"/v3/cluster/member/add", learner}, seat_patience, stop));
}

Request promotion_of(const Seat& learner) {
  return {"/v3/cluster/member/promote", {{"ID", learner.id}}};
}

}  // namespace strake::etcd
