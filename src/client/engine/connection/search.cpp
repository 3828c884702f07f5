#include "engine/connection/search.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "base/check.hpp"

namespace strake::client {
namespace {

using namespace std::chrono_literals;
using protocol::Cause;
using protocol::Failure;

// How long the first address has to itself, which saves the others a handshake if it answers.
constexpr Duration head_start = 100ms;
// Every client comes to a successor at once, so it may be slow to answer.
constexpr Duration successors_head_start = 1s;
constexpr Duration connect_patience = 5s;
// Clients that lose a server together come back spread out.
constexpr Duration first_pause = 125ms;
constexpr Duration longest_pause = 1s;
// A member that has just named a primary may be about to take its place.
constexpr Duration longest_pause_after_redirect = 400ms;
// Failures this far apart are unrelated.
constexpr Duration failures_remembered = 5s;
// How long the other addresses have to show a cluster, after a premature welcome.
constexpr Duration clusters_head_start = 2s;
// How long the standbys have to answer, after the primary has.
constexpr Duration standbys_head_start = 2s;
constexpr std::size_t most_servers = 16;

}  // namespace

Duration jitter(std::uint64_t random, Duration first, unsigned doublings, Duration longest) {
  const Duration range = std::min(first * (1 << std::min(doublings, 20U)), longest);
  return Duration(random % static_cast<std::uint64_t>(range.count()));
}

Search::Search(Link& link, const std::vector<std::string>& addresses,
               std::optional<Generation> generation)
    : link_(link), generation_(generation), knows_of_cluster_(generation.has_value()) {
  const Time now = link.now();
  for (const std::string& address : addresses) {
    servers_.push_back(
        {.address = address, .in_url = true, .due = servers_.empty() ? now : now + head_start});
  }
}

void Search::advance(Time now) {
  for (Server& server : servers_) {
    if (now < server.due) continue;
    if (server.attempt != 0) {
      on_failure(server.attempt, {Cause::unavailable, "it has stopped answering"}, now);
      continue;
    }
    if (now - server.due > failures_remembered) server.failures = 0;
    dial(server, now);
  }
}

void Search::anticipate(const std::string& successor, Time now) {
  Server* const server = learn(successor, now);
  if (server == nullptr) return;
  if (server->attempt == 0) dial(*server, now);
  anticipated_ = server->attempt;
}

void Search::suspend(Time now) {
  cluster_given_up_ = Time::min();
  for (Server& server : servers_) {
    const Attempt attempt = server.attempt;
    if (attempt == 0 || attempt == session_ || attempt == anticipated_) continue;
    hang_up(server);
    pause(server, now);
  }
}

void Search::on_greeted(Attempt attempt, Time now) { server_of(attempt).greeted = now; }

void Search::on_members(Attempt attempt, const protocol::Members& members, Time now) {
  Server& sender = server_of(attempt);
  sender.is_member = !members.addresses.empty();
  sender.serves_alone = !members.in_serving_quorum && members.addresses.size() <= 1;
  sender.said = members.signed_lineage;
  sender.last_lineage = sender.said.lineage;
  // A list that a quorum has outranked is not held against its next founding.
  if (members.in_serving_quorum && lineage_.lineage.replaces(sender.said.lineage.generation)) {
    lineage_ = {};
  }
  // Only the primary's list is sure not to be old.
  std::erase_if(servers_, [&](const Server& server) {
    return attempt == session_ && !server.in_url && server.attempt == 0 &&
           std::ranges::count(members.addresses, server.address) == 0;
  });
  for (const std::string& address : members.addresses) learn(address, now + head_start);
}

std::optional<std::string> Search::objection_to(Attempt attempt) {
  const Server& welcoming = server_of(attempt);
  const Lineage& offered = welcoming.said.lineage;
  for (const Server& other : servers_) {
    if (!welcoming.serves_alone || &other == &welcoming) continue;
    if (!other.last_lineage.replaces(offered.generation)) continue;
    return fmt::format(
        "it serves generation {:016x} of the database, which generation {:016x} at {} replaces, so "
        "its folder is an old one",
        offered.generation, other.last_lineage.generation, other.address);
  }
  if (!generation_ || offered.continues(*generation_)) return std::nullopt;
  return fmt::format(
      "it serves generation {0:016x} of the database, which does not replace generation {1:016x} "
      "that this client knows, so its folder may be an old one. If it is the current one, connect "
      "with a new URL from `strake url DIR`, or stop the server and run `strake adopt DIR "
      "--current --replaces {1:016x}`",
      offered.generation, *generation_);
}

// A client that comes back asks nothing more, so a crowd that returns costs one handshake each.
bool Search::needs_other_answers(const Server& welcoming) const {
  if (knows_of_cluster_ && welcoming.said.lineage.generation != generation_) return true;
  return moves_ == 0 && welcoming.serves_alone &&
         std::ranges::count(servers_, true, &Server::in_url) > 1;
}

bool Search::is_premature(Attempt attempt, Time now) {
  const Server& welcoming = server_of(attempt);
  if (!needs_other_answers(welcoming)) return false;
  // What happened before this server answered may have been the fault of the client's network.
  if (now - failures_remembered > cluster_given_up_) {
    cluster_given_up_ = now + clusters_head_start;
    for (Server& other : servers_) {
      other.in_cluster = true;
      if (&other == &welcoming || (session_ != 0 && other.attempt == session_)) continue;
      hang_up(other);
      other.due = now;
    }
  }
  const auto may_serve = [&](const Server& other) {
    return &other != &welcoming && other.in_cluster;
  };
  return now < cluster_given_up_ && std::ranges::any_of(servers_, may_serve);
}

bool Search::awaits_standby(Attempt attempt, Time now) {
  if (server_of(attempt).serves_alone) return false;
  if (now - failures_remembered > standbys_given_up_)
    standbys_given_up_ = now + standbys_head_start;
  return now < standbys_given_up_;
}

Time Search::on_welcome(Attempt attempt) {
  standbys_given_up_ = cluster_given_up_ = Time::min();
  const Server& chosen = server_of(attempt);
  const bool fits = chosen.said.lineage.replaced.size() <= protocol::most_listed_generations;
  lineage_ = fits ? chosen.said : protocol::SignedLineage();
  generation_ = chosen.said.lineage.generation;
  knows_of_cluster_ |= chosen.is_member;
  if (chosen.is_member || !chosen.had_last_session) ++moves_;
  session_ = attempt;
  const Time greeted = chosen.greeted.value_or(Time{});
  for (Server& server : servers_) {
    server.had_last_session = &server == &chosen;
    if (&server != &chosen) hang_up(server);
    server.due = &server == &chosen ? never : greeted;
    server.failures = 0;
    server.trouble.reset();
    server.last_lineage = {};
  }
  return greeted;
}

void Search::on_failure(Attempt attempt, const Failure& why, Time now) {
  const bool named =
      (why.cause == Cause::not_primary || why.cause == Cause::leaving) && !why.holder.empty();
  const Server* const successor = named ? learn(why.holder, now) : nullptr;
  Server& failed = server_of(attempt);
  const bool was_session = attempt == session_;
  hang_up(failed);
  if (was_session) session_ = 0;
  pause(failed, now);
  if (why.cause == Cause::not_primary) {
    failed.due = std::min(failed.due, now + longest_pause_after_redirect);
  } else if (successor != nullptr) {
    failed.due = now + successors_head_start;
  }

  // One that is named still keeps its pause, or two that name each other would get no rest.
  for (Server& other : servers_) {
    if (&other == &failed || other.attempt != 0) continue;
    if (was_session) {
      other.failures = 0;
      other.due = successor != nullptr ? now + successors_head_start : failed.due;
    }
    const bool is_next = successor != nullptr ? &other == successor : !was_session;
    if (is_next && other.failures == 0) other.due = std::min(other.due, now);
  }
  failed.impostor = why.cause == Cause::denied && !failed.greeted;
  failed.in_cluster = failed.is_member && failed.said.lineage.generation == generation_;
  if (failed.in_cluster && named && cluster_given_up_ != Time::min()) {
    cluster_given_up_ = now + clusters_head_start;
  }
  failed.trouble = why;
}

void Search::give_up(const Failure& why, Time now) {
  if (session_ != 0) return on_failure(session_, why, now);
  const auto is_dialing = [](const Server& server) { return server.attempt != 0; };
  for (;;) {
    const auto server = std::ranges::find_if(servers_, is_dialing);
    if (server == servers_.end()) return;
    on_failure(server->attempt, {Cause::unavailable, why.message}, now);
  }
}

bool Search::under_way(Attempt attempt) const {
  return attempt != 0 && std::ranges::count(servers_, attempt, &Server::attempt) > 0;
}

// Only a server that serves denies an account. But a wrong key is not the last word while another
// member may answer, since a stranger may have that address by now.
Failure Search::trouble() const {
  const bool all_impostors = std::ranges::all_of(
      servers_, [](const Server& server) { return server.trouble && server.impostor; });
  std::string reasons;
  for (const Server& server : servers_) {
    Failure trouble = server.trouble.value_or(Failure{Cause::unavailable, "it has not answered"});
    const bool denied = trouble.cause == Cause::denied && server.impostor == all_impostors;
    if (denied || trouble.cause == Cause::limit_exceeded || !has_alternatives()) return trouble;
    if (!reasons.empty()) reasons += "; ";
    if (trouble.message.find(server.address) == std::string::npos) reasons += server.address + ": ";
    reasons += trouble.message;
  }
  return {Cause::unavailable, reasons};
}

Search::Server& Search::server_of(Attempt attempt) {
  check(under_way(attempt), "the attempt is under way");
  return *std::ranges::find(servers_, attempt, &Server::attempt);
}

Search::Server* Search::learn(const std::string& address, Time due) {
  const auto known = std::ranges::find(servers_, address, &Server::address);
  if (known != servers_.end()) return &*known;
  if (servers_.size() >= most_servers) return nullptr;
  return &servers_.emplace_back(Server{.address = address, .due = due});
}

void Search::dial(Server& server, Time now) {
  server.attempt = ++last_attempt_;
  server.greeted.reset();
  server.is_member = false;
  server.serves_alone = true;
  server.said = {};
  server.due = now + connect_patience * (1 + std::min(server.failures, 3U));
  link_.connect(server.attempt, server.address);
}

void Search::hang_up(Server& server) {
  if (server.attempt != 0) link_.disconnect(server.attempt);
  server.attempt = 0;
}

void Search::pause(Server& server, Time now) {
  server.due = now + jitter(link_.random(), first_pause, server.failures++, longest_pause);
}

}  // namespace strake::client
