#include "rules/raw_client.hpp"

#include "base/codec.hpp"

namespace strake::sim {

RawClient::RawClient(World& world, std::string name, std::string account)
    : station(world.add_workstation(std::move(name))),
      scheduler_(world.scheduler()),
      link_(scheduler_, station),
      account_(std::move(account)) {
  link_.start(*this);
  link_.connect(1, {});
  scheduler_.wait_until([this] { return welcomed_ || closed_; }, 1s);
}

void RawClient::send(protocol::Request request, protocol::Disclosure disclosure) {
  ++sent_;
  link_.send(1, encode(protocol::ClientMessage{.horizon = admits_horizon ? horizon_ : 0,
                                               .renew = link_.now(),
                                               .disclosure = std::move(disclosure),
                                               .request = std::move(request)}));
}

protocol::Reply RawClient::ask(protocol::Request request, protocol::Disclosure disclosure) {
  send(std::move(request), std::move(disclosure));
  const protocol::MessageNumber number = sent_;
  scheduler_.wait_until([&] { return replies_.contains(number) || closed_; }, 60s);
  return replies_.contains(number) ? replies_[number]
                                   : protocol::Failure{protocol::Cause::unavailable, "no reply"};
}

protocol::Standing RawClient::fetch(PageId page) {
  const protocol::Key key = ++last_view_;
  const protocol::Reply reply =
      ask(protocol::Fetch{.key = key, .pages = {{.page = page}}}, {.anchored = {key}});
  send({}, {.ended = {key}});
  return std::get<protocol::Pages>(reply).pages.at(0).standing;
}

void RawClient::on_connected(client::Link::Attempt /*attempt*/) {
  link_.send(1, encode(protocol::Hello{.account = account_, .label = station.machine.name()}));
}

void RawClient::on_frame(client::Link::Attempt /*attempt*/, Bytes bytes) {
  auto frame = decode<protocol::ServerFrame>(bytes);
  welcomed_ = welcomed_ || std::holds_alternative<protocol::Welcome>(frame);
  if (auto* message = std::get_if<protocol::ServerMessage>(&frame)) {
    horizon_ = message->visible;
    anchors_ += message->notices.anchors.size();
    for (auto& answer : message->answers) replies_[answer.request] = std::move(answer.reply);
  }
}

void RawClient::on_closed(client::Link::Attempt /*attempt*/, const protocol::Failure& /*why*/) {
  closed_ = true;
}

}  // namespace strake::sim
