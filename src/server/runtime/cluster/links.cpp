#include "runtime/cluster/links.hpp"

#include <spdlog/spdlog.h>

#include "base/codec.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration time_to_link = 1s;
constexpr Duration rest_after_refusal = 1s;

}  // namespace

void Links::set_members(const std::vector<cluster::Address>& members) {
  std::map<cluster::Name, Link> kept;
  for (const cluster::Address& member : members) {
    if (member.name == self_) continue;
    Link& link = kept[member.name] = std::move(links_[member.name]);
    link.address = net::Address::parse(member.for_members);
  }
  links_ = std::move(kept);
}

// Each heartbeat sends something to every member, so this is also where links are mended.
void Links::send(const cluster::Name& to, const cluster::Message& message) {
  const auto found = links_.find(to);
  if (found == links_.end()) return;
  Link& link = found->second;
  if (link.wire && link.wire->ready()) return link.wire->send(encode(message));
  if (LeaseClock::now() >= link.redial_at) dial(to, link);
}

void Links::dial(const cluster::Name& to, Link& link) {
  Wire::Events events{
      .on_frame =
          [this, to](const Buffer& frame) {
            const auto refusal = decode<Answer>(frame.bytes()).failure;
            on_lost(to, refusal ? refusal->message : "it answered", rest_after_refusal);
          },
      .on_end = [this, to](const std::string& reason) { on_lost(to, reason, 10ms); }};
  link.redial_at = LeaseClock::now() + time_to_link;
  link.wire = std::make_shared<Wire>(context_, tls_, most_greeting_bytes, std::move(events));
  link.wire->dial(link.address, key_,
                  encode(Greeting{.secret = secret_, .request = OpenLink{self_, to}}));
}

void Links::on_lost(const cluster::Name& to, const std::string& reason, Duration rest) {
  Link& link = links_.at(to);
  if (std::exchange(link.wire, nullptr) == nullptr) return;
  link.redial_at = LeaseClock::now() + rest;
  if (std::exchange(link.last_problem, reason) != reason) {
    spdlog::warn("no link to {} at {}: {}", to, link.address.to_string(), reason);
  }
}

}  // namespace strake::server
