#include "runtime/cluster/reception.hpp"

#include <poll.h>

#include <fmt/core.h>

#include "protocol/replies.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration longest_wait = 5s;
constexpr auto reception_patrol = 250ms;

bool has_hung_up(const Guest& guest) {
  pollfd socket{.fd = guest.channel->descriptor(), .events = POLLRDHUP};
  return poll(&socket, 1, 0) > 0;
}

}  // namespace

void Reception::receive(Guest guest, protocol::Hello hello) {
  if (primary_) return send_on(guest);
  waiting_.push_back({{std::move(guest), std::move(hello)}, LeaseClock::now() + longest_wait});
}

void Reception::on_revoked(std::string_view account) {
  std::erase_if(waiting_,
                [&](const Waiting& one) { return one.greeting.guest.peer.account == account; });
}

void Reception::direct_to(std::optional<cluster::Address> primary) {
  primary_ = std::move(primary);
  if (!primary_) return;
  for (Stranger::Greeting& greeting : release()) send_on(greeting.guest);
}

protocol::Failure Reception::direction() const {
  using protocol::Cause;
  if (!primary_) return {Cause::not_primary, "no member serves; see `strake cluster status`"};
  return {.cause = Cause::not_primary,
          .message = fmt::format("the primary is {}, at {}", primary_->name, primary_->for_clients),
          .holder = primary_->for_clients};
}

std::vector<Stranger::Greeting> Reception::release() {
  std::vector<Stranger::Greeting> released;
  released.reserve(waiting_.size());
  for (Waiting& one : std::exchange(waiting_, {})) released.push_back(std::move(one.greeting));
  return released;
}

// This is routine, so it is not logged.
void Reception::send_on(Guest& guest) const {
  guest.channel->send(protocol::ServerFrame(direction()));
}

void Reception::patrol() {
  for (const Time now = LeaseClock::now(); !waiting_.empty() && waiting_.front().deadline <= now;
       waiting_.pop_front()) {
    send_on(waiting_.front().greeting.guest);
  }
  std::erase_if(waiting_, [](const Waiting& one) { return has_hung_up(one.greeting.guest); });
  patrol_timer_.expires_after(reception_patrol);
  patrol_timer_.async_wait([this](boost::system::error_code /*error*/) { patrol(); });
}

}  // namespace strake::server
