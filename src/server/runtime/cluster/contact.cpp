#include "runtime/cluster/contact.hpp"

#include <map>

#include <fmt/format.h>

#include "base/codec.hpp"
#include "runtime/cluster/overview.hpp"
#include "runtime/cluster/wire.hpp"
#include "runtime/listener/routing.hpp"

namespace strake::server {
namespace {

// How much longer to wait for the others, once one member has answered.
constexpr Duration surveys_patience = std::chrono::milliseconds(500);
constexpr Duration census_patience = std::chrono::seconds(5);

bool is_from_primary(const Overview& overview) {
  return overview.status.role == cluster::Role::primary && serving_primary(overview.status);
}

std::size_t members_heard_in(const cluster::Status& status) {
  return status.members.size() -
         std::ranges::count(status.members, cluster::Role::unknown, &cluster::MemberStatus::role);
}

auto how_well_informed(const Overview& overview) {
  const cluster::Status& status = overview.status;
  return std::tuple(is_from_primary(overview), status.term, status.register_answers,
                    members_heard_in(status));
}

// One request, on its way to several members.
class Round {
 public:
  Round(std::string key, const Greeting& greeting, Duration timeout,
        std::optional<Duration> for_others)
      : key_(std::move(key)),
        greeting_(encode(greeting)),
        for_others_(for_others),
        deadline_(LeaseClock::now() + timeout) {}

  void dial(const net::Address& member) {
    const std::string address = member.to_string();
    if (wires_.contains(address)) return;
    Wire::Events events{.on_frame =
                            [this, address](const Buffer& frame) {
                              std::visit([this](const auto& reply) { take(reply); },
                                         decode<MembersReply>(frame.bytes()));
                              wires_[address].reset();
                            },
                        .on_end =
                            [this, address](const std::string& reason) {
                              silences_.push_back(address + ": " + reason);
                              wires_[address].reset();
                            }};
    wires_[address] = std::make_shared<Wire>(context_, tls_, most_reply_bytes, std::move(events));
    wires_[address]->dial(member, key_, greeting_);
  }

  std::vector<Overview> finish() {
    while (LeaseClock::now() < deadline_ && overviews_.size() < expected_ &&
           context_.run_one_for(deadline_ - LeaseClock::now()) > 0) {
    }
    if (overviews_.empty() && refusal_) refusal_->raise();
    if (overviews_.empty()) {
      if (silences_.size() < wires_.size()) silences_.emplace_back("no answer in time");
      throw Unavailable(fmt::format(
          "no member of a cluster answers ({}); start them, or for a single server see `strake "
          "status`",
          fmt::join(silences_, "; ")));
    }
    std::ranges::sort(overviews_, std::greater{}, how_well_informed);
    return std::move(overviews_);
  }

 private:
  void hurry() {
    if (for_others_) deadline_ = std::min(deadline_, LeaseClock::now() + *for_others_);
  }

  void take(const protocol::Failure& failure) {
    hurry();
    if (!refusal_ || failure.cause == protocol::Cause::denied) refusal_ = failure;
  }

  void take(const Overview& overview) {
    hurry();
    if (std::ranges::count(overviews_, overview.name, &Overview::name) > 0) return;
    overviews_.push_back(overview);
    if (!for_others_) {
      expected_ = 1;
      return;
    }
    if (is_from_primary(overview) && for_others_ != census_patience) {
      expected_ = members_heard_in(overview.status);
    }
    for (const cluster::MemberStatus& member : overview.status.members) {
      dial(port_of(member.address, Port::members));
    }
  }

  const std::string key_;
  const Buffer greeting_;
  const std::optional<Duration> for_others_;
  net::asio::io_context context_{1};
  const net::TlsContext tls_ = net::TlsContext::client();
  std::map<std::string, std::shared_ptr<Wire>> wires_;  // Null once it is over.
  Time deadline_;
  std::size_t expected_ = std::numeric_limits<std::size_t>::max();
  std::vector<Overview> overviews_;
  std::optional<protocol::Failure> refusal_;
  std::vector<std::string> silences_;
};

net::Address port_for_clients(net::Address for_members) {
  for_members.port -= static_cast<std::uint16_t>(Port::members);
  return for_members;
}

// Those of `members` whose port for clients proves `key`.
std::vector<net::Address> holders_of(const std::string& key,
                                     const std::vector<net::Address>& members) {
  net::asio::io_context context(1);
  const net::TlsContext tls = net::TlsContext::client();
  std::vector<net::Address> holders;
  std::vector<std::shared_ptr<Wire>> probes(members.size());  // Null once it is over.
  for (std::size_t i = 0; i < members.size(); ++i) {
    Wire::Events events{.on_frame =
                            [&, i](const Buffer& /*echo*/) {
                              holders.push_back(members[i]);
                              probes[i].reset();
                            },
                        .on_end = [&, i](const std::string& /*why*/) { probes[i].reset(); }};
    probes[i] = std::make_shared<Wire>(context, tls, most_reply_bytes, std::move(events));
    probes[i]->dial(port_for_clients(members[i]), key, encode(probe_hello));
  }
  const Time deadline = LeaseClock::now() + census_patience;
  while (LeaseClock::now() < deadline && context.run_one_for(deadline - LeaseClock::now()) > 0) {
  }
  return holders;
}

}  // namespace

Contact::Contact(const net::Url& url, Duration timeout)
    : key_(url.server_key), account_(url.account), secret_(url.secret), timeout_(timeout) {
  for (const net::Address& first : url.addresses())
    members_.push_back(port_of(first, Port::members));
}

Contact::Contact(const Invitation& invitation, Duration timeout)
    : key_(invitation.server_key),
      secret_(invitation.proof),
      invited_(invitation.issued),
      timeout_(timeout) {
  for (const net::Address& first : invitation.members)
    members_.push_back(port_of(first, Port::members));
}

Contact::Contact(const Folder& folder, const MemberFile& file, Duration timeout)
    : key_(net::public_key_of(folder.keys().tls)), timeout_(timeout) {
  for (const cluster::Address& member : file.membership.members) {
    members_.push_back(port_of(member, Port::members));
  }
  secret_ = file.secret(folder.keys());
}

std::vector<Overview> Contact::survey() const {
  return ask(members_, AskOverview{}, surveys_patience);
}

std::vector<Overview> Contact::survey_of_the_running() const {
  for (Duration patience = surveys_patience;; patience *= 2) {
    std::vector<Overview> overviews = ask(members_, AskOverview{}, patience);
    if (unanswered_in(overviews).empty() || 2 * patience > census_patience) return overviews;
  }
}

std::vector<Overview> Contact::census() const {
  return ask(members_, AskOverview{}, census_patience);
}

Overview Contact::ask(const cluster::Address& member, const Greeting::Request& request) const {
  return ask({port_of(member, Port::members)}, request, std::nullopt).front();
}

std::optional<net::Address> Contact::find_other_copy() const {
  for (const net::Address& holder : holders_of(key_, members_)) {
    try {
      std::ignore = ask({holder}, AskOverview{}, std::nullopt);
    } catch (const Error&) {
      return port_for_clients(holder);
    }
  }
  return std::nullopt;
}

std::vector<Overview> Contact::ask(const std::vector<net::Address>& members,
                                   const Greeting::Request& request,
                                   std::optional<Duration> for_others) const {
  Round round(key_, {cluster::protocol_version, account_, secret_, request, invited_}, timeout_,
              for_others);
  for (const net::Address& member : members) round.dial(member);
  return round.finish();
}

}  // namespace strake::server
