#include "runtime/cluster/member_port.hpp"

#include <fmt/core.h>
#include <boost/asio/post.hpp>

#include "base/codec.hpp"
#include "folder/member_file.hpp"
#include "net/crypto.hpp"
#include "runtime/listener/listener.hpp"
#include "tls/server_tls.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t most_callers = 32;
constexpr Duration time_for_a_call = 10s;
constexpr auto callers_patrol = 250ms;
constexpr Duration time_to_be_confirmed = 3s;
constexpr Duration ballast_interval = 1s;
constexpr std::size_t ballast_bytes = 9216;  // It fills a jumbo frame.

Buffer idle_frame(std::uint64_t process, cluster::Lane lane, bool laden) {
  const std::size_t ballast = laden && lane == cluster::Lane::bulk ? ballast_bytes : 0;
  return encode(Post(Idle{process, std::string(ballast, '\0')}));
}

protocol::Failure denial(std::string message) {
  return {protocol::Cause::denied, std::move(message)};
}

}  // namespace

MemberPort::MemberPort(net::asio::io_context& context, const cluster::Address& self,
                       std::string_view private_key, std::string secret, std::uint64_t process,
                       Events events)
    : context_(context),
      acceptor_(listen_on(context, listening_for(port_of(self, Port::members)),
                          "`strake cluster replace` and --address")),
      tls_(server_tls(private_key)),
      self_(self.name),
      secret_(std::move(secret)),
      process_(process),
      events_(std::move(events)) {
  patrol();
}

void MemberPort::accept() {
  accepting_ = true;
  const auto arrived = [this](boost::system::error_code error, net::Socket socket) {
    if (error) {  // Out of files or memory. The next patrol tries again.
      accepting_ = false;
      return;
    }
    // Whoever has dawdled longest makes room, so silent connections cannot keep a member out.
    if (callers_.size() >= most_callers) callers_.erase(callers_.begin());
    const std::uint64_t number = ++arrivals_;
    Wire::Events events{.on_frame = [this, number](const Buffer& frame) { greet(number, frame); },
                        .on_end = [this, number](const std::string& /*why*/) { forget(number); }};
    auto wire = std::make_shared<Wire>(context_, tls_, most_greeting_bytes, std::move(events));
    wire->begin(std::move(socket));
    callers_[number] = {std::move(wire), LeaseClock::now() + time_for_a_call};
    accept();
  };
  acceptor_.async_accept(context_.get_executor(), arrived);
}

void MemberPort::patrol() {
  const Time now = LeaseClock::now();
  std::erase_if(callers_, [now](const auto& caller) { return caller.second.deadline <= now; });
  if (!accepting_) accept();
  const bool laden = now >= ballast_due_;
  if (laden) ballast_due_ = now + ballast_interval;
  for (const auto& [to, link] : links_) link.wire->send(idle_frame(process_, to.lane, laden));
  patrol_timer_.expires_after(callers_patrol);
  patrol_timer_.async_wait([this](boost::system::error_code /*error*/) { patrol(); });
}

void MemberPort::confirm(const cluster::Name& member, std::uint64_t process) {
  if (std::exchange(confirmed_[member], process) == process) return;
  std::erase_if(links_, [&](const auto& link) {
    return link.first.member == member && link.first.process != process;
  });
}

std::set<cluster::Name> MemberPort::cloned() const {
  std::set<cluster::Name> found;
  for (const auto& [member, process] : confirmed_) {
    if (!links_.contains({member, cluster::Lane::prompt, process})) continue;
    for (const auto& [name, link] : links_) {
      const bool is_another = name.member == member && name.process != process;
      if (is_another && LeaseClock::now() >= link.opened + time_to_be_confirmed)
        found.insert(member);
    }
  }
  return found;
}

void MemberPort::send(const cluster::Name& to, const Post& post) {
  const auto* message = std::get_if<cluster::Message>(&post);
  const auto found = links_.find(
      {to, message != nullptr ? lane_of(*message) : cluster::Lane::prompt, confirmed_[to]});
  if (found != links_.end()) found->second.wire->send_encoded(post);
}

void MemberPort::greet(std::uint64_t number, const Buffer& frame) {
  const auto caller = callers_.find(number);
  if (caller == callers_.end() || std::exchange(caller->second.greeted, true)) {
    throw Malformed("a caller only greets");
  }
  if (const auto version = Decoder(frame.bytes()).get<std::uint32_t>();
      version != cluster::protocol_version) {
    return answer(number,
                  denial(fmt::format("{} speaks version {} {}, not {}", self_,
                                     cluster::protocol_version, of_the_members_protocol, version)));
  }
  auto greeting = decode<Greeting>(frame.bytes());
  if (std::holds_alternative<UnknownCommand>(greeting.request)) {
    return answer(number, protocol::unknown_request());
  }
  const auto* opening = std::get_if<OpenLink>(&greeting.request);
  if (opening == nullptr) {
    return events_.on_command(std::move(greeting), [this, number](const MembersReply& given) {
      net::asio::post(context_, [this, number, given] { answer(number, given); });
    });
  }
  if (!net::same_secret(greeting.secret, secret_)) {
    return answer(number, denial("it belongs to another cluster"));
  }
  if (opening->to != self_) return answer(number, denial("that address is now " + self_ + "'s"));
  if (!is_well_formed(opening->from)) throw Malformed("it is no member's name and address");
  // After a pause, calls that their member has given up are still waiting, in any order.
  Link newest{number, std::move(callers_.extract(caller).mapped().wire), LeaseClock::now()};
  if (Link& link = links_[{opening->from.name, opening->lane, opening->process}];
      link.number < number) {
    link = std::move(newest);
    link.wire->send(idle_frame(process_, opening->lane, /*laden=*/true));
  }
  events_.on_listener(opening->from);
}

// The caller hangs up.
void MemberPort::answer(std::uint64_t number, const MembersReply& reply) {
  const auto found = callers_.find(number);
  if (found != callers_.end()) found->second.wire->send(encode(reply));
}

void MemberPort::forget(std::uint64_t number) {
  callers_.erase(number);
  std::erase_if(links_, [number](const auto& link) { return link.second.number == number; });
}

}  // namespace strake::server
