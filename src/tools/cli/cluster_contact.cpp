#include "cli/cluster_contact.hpp"

#include <fmt/format.h>

#include "base/codec.hpp"
#include "folder/errors.hpp"
#include "runtime/cluster/overview.hpp"
#include "runtime/cluster/wire.hpp"

namespace strake::cli {
namespace {

// How much longer to wait for the others, once one member has answered.
constexpr auto time_for_stragglers = std::chrono::milliseconds(500);

bool serves(const cluster::Status& status) {
  return status.role == cluster::Role::primary && server::serving_primary(status);
}

std::size_t members_heard_in(const cluster::Status& status) {
  return status.members.size() -
         std::ranges::count(status.members, cluster::Role::unknown, &cluster::MemberStatus::role);
}

auto how_well_informed(const server::Answer& answer) {
  const cluster::Status& status = answer.status;
  return std::tuple(serves(status), status.term, status.register_answers, status.members.size());
}

}  // namespace

Contact::Contact(const Target& target) : timeout_(timeout_of(target)) {
  const auto url = net::Url::parse(url_of(target));
  for (const net::Address& first : url.addresses) members_.push_back(port_of(first, Port::members));
  key_ = url.server_key;
  account_ = url.account;
  secret_ = url.secret;
}

Contact::Contact(const Folder& folder) : key_(net::public_key_of(folder.keys().tls)) {
  const Membership membership = Membership::required_of(folder.path());
  members_ = ports_of(membership.members, Port::members);
  secret_ = membership.secret(folder.keys());
}

std::vector<server::Answer> Contact::ask_all(const Request& request) const {
  return ask(members_, request);
}

void Contact::tell(const cluster::Address& member, const Request& request) const {
  std::ignore = ask({port_of(member, Port::members)}, request);
}

std::vector<server::Answer> Contact::ask(const std::vector<net::Address>& members,
                                         const Request& request) const {
  net::asio::io_context context{1};
  const auto tls = net::TlsContext::client();
  const Buffer greeting = encode(server::Greeting{protocol::version, account_, secret_, request});
  std::size_t expected = members.size();
  std::vector<server::Answer> answers;
  std::optional<protocol::Failure> refusal;
  std::vector<std::string> silences;
  std::vector<std::shared_ptr<server::Wire>> wires(members.size());
  auto deadline = std::chrono::steady_clock::now() + timeout_;

  const auto take = [&](server::Answer answer) {
    const auto now = std::chrono::steady_clock::now();
    deadline = std::min(deadline, now + time_for_stragglers);
    if (serves(answer.status)) expected = members_heard_in(answer.status);
    if (answer.failure) refusal = answer.failure;
    if (!answer.failure) answers.push_back(std::move(answer));
    if (answers.size() >= expected) deadline = now;
  };
  for (std::size_t i = 0; i < members.size(); ++i) {
    server::Wire::Events events{.on_frame =
                                    [&, i](const Buffer& frame) {
                                      take(decode<server::Answer>(frame.bytes()));
                                      wires[i].reset();
                                    },
                                .on_end =
                                    [&, i](const std::string& reason) {
                                      silences.push_back(members[i].to_string() + ": " + reason);
                                      wires[i].reset();
                                    }};
    wires[i] = std::make_shared<server::Wire>(context, tls, server::most_greeting_bytes, events);
    wires[i]->dial(members[i], key_, greeting);
  }
  while (std::chrono::steady_clock::now() < deadline && context.run_one_until(deadline) > 0) {
  }

  if (answers.empty() && refusal) refusal->raise();
  if (answers.empty()) {
    if (silences.size() < members.size()) silences.emplace_back("no answer in time");
    throw Unavailable(fmt::format(
        "no member of a cluster answers ({}); start them, or for a single server see `strake "
        "status`",
        fmt::join(silences, "; ")));
  }
  std::ranges::sort(answers, std::greater{}, how_well_informed);
  return answers;
}

}  // namespace strake::cli
