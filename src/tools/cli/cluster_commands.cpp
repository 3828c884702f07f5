#include "cli/cluster_commands.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/status_text.hpp"
#include "cli/streams.hpp"
#include "cluster/member.hpp"
#include "runtime/cluster/overview.hpp"

namespace strake::cli {

using namespace std::chrono_literals;
using server::serving_primary;

namespace {

// Gives nothing if the word for the others has been enough.
std::optional<cluster::Name> vouch_for(const server::Contact& contact,
                                       const cluster::Address& member, bool after_others) try {
  return ask_while(contact, member, server::Vouch{}, server::still_reading_archive).name;
} catch (const Unavailable& error) {
  if (after_others && std::string_view(error.what()).ends_with(cluster::Member::already_serving))
    return std::nullopt;
  throw;
}

}  // namespace

cluster::Status await_primary(const server::Contact& contact, Duration patience,
                              const std::function<bool(const cluster::Status&)>& is_done) {
  return retry_for(patience, [&] {
    cluster::Status status = contact.status();
    if (!serving_primary(status)) throw Unavailable(server::obstacle_in(status));
    if (is_done && !is_done(status)) report_no_effect();
    return status;
  });
}

server::Overview ask_while(const server::Contact& contact, const cluster::Address& member,
                           const server::Greeting::Request& request, std::string_view excuse) {
  for (;; std::this_thread::sleep_for(200ms)) {
    try {
      return contact.ask(member, request);
    } catch (const Unavailable& error) {
      if (!std::string_view(error.what()).ends_with(excuse)) throw;
    }
  }
}

void cluster_status(const server::Contact& contact, bool as_json) {
  const std::vector<server::Overview> overviews = contact.survey_of_the_running();
  auto status = server::to_json(overviews.front().status);
  status["problems"] = server::problems_in(overviews);
  auto& notes = status["notes"] = nlohmann::ordered_json::array();
  for (const server::Overview& overview : overviews) {
    for (const std::string& note : overview.notes) notes.push_back(overview.name + ": " + note);
  }
  write_output(as_json ? status.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace) + '\n'
                       : cluster_text(status));
}

void switch_over(const server::Contact& contact, const std::string& successor) {
  const cluster::Status before = await_primary(contact, contact.timeout());
  const auto is_successor = [&](const cluster::MemberStatus& member) {
    return member.address.name == successor;
  };
  if (!successor.empty() && std::ranges::none_of(before.members, is_successor)) {
    report_no_member(successor);
  }
  const cluster::Address leaving = serving_primary(before).value();
  cluster::Address primary;
  // It asks again and again, since a standby may be unfit for a moment, or a third may take over.
  await_primary(contact, contact.timeout(), [&](const cluster::Status& status) {
    primary = serving_primary(status).value();
    if (successor.empty() ? primary != leaving : primary.name == successor) return true;
    if (status.heir.empty()) std::ignore = contact.ask(primary, server::SwitchOver{successor});
    return false;
  });
  write_output(fmt::format("{} is the primary\n", printable(primary.name)));
}

void vouch(const server::Contact& contact) {
  const std::vector<server::Overview> overviews = contact.census();
  const cluster::Status before = overviews.front().status;
  if (const auto primary = serving_primary(before); primary && !server::has_lost_etcd(before)) {
    throw Misuse(primary->name + " is serving, so nobody need be vouched for");
  }
  cluster::Names vouched;
  for (const server::Overview& overview : overviews) {
    for (const cluster::MemberStatus& member : overview.status.members) {
      if (member.address.name != overview.name) continue;
      // One that has only just started refuses until it hears the others.
      const auto name = retry_for(overviews.size() > 1 ? 3s : 0s, [&] {
        return vouch_for(contact, member.address, !vouched.empty());
      });
      if (name) vouched.push_back(*name);
    }
  }
  std::ranges::sort(vouched);
  fmt::print(stderr, "Vouched for {}.\n", printable(fmt::to_string(fmt::join(vouched, " and "))));
  const cluster::Status after =
      await_primary(contact, contact.timeout(), &cluster::Status::register_answers);
  write_output(fmt::format("{} is the primary\n", printable(serving_primary(after).value().name)));
}

void report_no_effect() {
  throw Unavailable("that has not taken effect yet; see `strake cluster status`");
}

void report_no_member(const std::string& name) {
  throw NotFound(fmt::format("no member is named {}; `strake cluster status` shows them", name),
                 {});
}

}  // namespace strake::cli
