#include "rules/raw_client.hpp"

#include "base/codec.hpp"

namespace strake::sim {

using namespace protocol;

constexpr client::Link::Attempt only_attempt = 1;

RawClient::RawClient(World& world, std::string name, std::string account)
    : station(world.add_workstation(std::move(name))),
      account_(std::move(account)),
      scheduler_(world.scheduler()),
      link_(scheduler_, station) {
  link_.start(*this);
  link_.dial(only_attempt, "");
  scheduler_.wait_until([this] { return welcomed_ || closed_; }, 1s);
}

void RawClient::send(Request request, Disclosure disclosure) {
  ++sent_;
  link_.transmit(only_attempt, encode(ClientMessage{.horizon = admits_horizon ? horizon_ : 0,
                                                    .renew = link_.now(),
                                                    .disclosure = std::move(disclosure),
                                                    .request = std::move(request)}));
}

Reply RawClient::ask(Request request, Disclosure disclosure) {
  send(std::move(request), std::move(disclosure));
  const MessageNumber number = sent_;
  scheduler_.wait_until([&] { return replies_.contains(number) || closed_; }, 60s);
  return replies_.contains(number) ? replies_[number] : Failure{Cause::unavailable, "no reply"};
}

Standing RawClient::fetch(PageId page) {
  const Key key = ++last_view_;
  const Reply reply = ask(Fetch{.key = key, .pages = {{.page = page}}}, {.anchored = {key}});
  send({}, {.ended = {key}});
  return std::get<Pages>(reply).pages.at(0).standing;
}

void RawClient::on_connected(client::Link::Attempt /*attempt*/) {
  link_.transmit(only_attempt, encode(Hello{.account = account_, .label = station.machine.name()}));
}

void RawClient::on_frame(client::Link::Attempt /*attempt*/, Bytes bytes) {
  auto frame = decode<ServerFrame>(bytes);
  welcomed_ = welcomed_ || std::holds_alternative<Welcome>(frame);
  if (auto* message = std::get_if<ServerMessage>(&frame)) {
    horizon_ = message->visible;
    for (Answer& answer : message->answers) replies_[answer.request] = std::move(answer.reply);
  }
}

void RawClient::on_closed(client::Link::Attempt /*attempt*/, const Failure& /*why*/) {
  closed_ = true;
}

}  // namespace strake::sim
