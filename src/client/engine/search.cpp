#include "engine/search.hpp"

#include <algorithm>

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
// While there is a session, its server is probably just slow.
constexpr Duration longest_pause_in_session = 2s;
// Failures this far apart are unrelated.
constexpr Duration failures_remembered = 5s;
constexpr std::size_t most_unlisted = 3;

}  // namespace

Duration jitter(std::uint64_t random, Duration first, unsigned doublings, Duration longest) {
  const Duration range = std::min(first * (1 << std::min(doublings, 20U)), longest);
  return Duration(random % static_cast<std::uint64_t>(range.count()));
}

Search::Search(Link& link) : link_(link) {
  const Time now = link.now();
  for (const std::string& address : link.addresses()) {
    servers_.push_back({.address = address, .due = servers_.empty() ? now : now + head_start});
  }
  listed_ = servers_.size();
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
  follow(successor, now);
  Server& server = *std::ranges::find(servers_, successor, &Server::address);
  if (server.attempt == 0) dial(server, now);
  anticipated_ = server.attempt;
}

void Search::suspend(Time now) {
  for (Server& server : servers_) {
    if (server.attempt == 0 || server.attempt == session_ || server.attempt == anticipated_)
      continue;
    hang_up(server);
    pause(server, now);
  }
}

void Search::on_greeted(Attempt attempt, Time now) { server_of(attempt).greeted = now; }

Time Search::on_welcome(Attempt attempt) {
  session_ = attempt;
  const Time greeted = server_of(attempt).greeted.value_or(Time{});
  for (Server& server : servers_) {
    if (server.attempt != attempt) hang_up(server);
    server.due = server.attempt == attempt ? never : greeted;
    server.failures = 0;
    server.trouble.reset();
  }
  return greeted;
}

void Search::on_failure(Attempt attempt, const Failure& why, Time now) {
  Server& failed = server_of(attempt);
  const bool was_session = attempt == session_;
  if (was_session) session_ = 0;
  hang_up(failed);
  pause(failed, now);
  failed.trouble = why;
  failed.impostor = why.cause == Cause::denied && !failed.greeted;

  const bool named =
      (why.cause == Cause::not_primary || why.cause == Cause::leaving) && !why.holder.empty();
  for (Server& other : servers_) {
    if (&other == &failed) continue;
    if (was_session && why.cause == Cause::denied) other.trouble = why;
    if (other.attempt != 0) continue;
    if (was_session) {
      other.failures = 0;
      other.due = named ? now + successors_head_start : failed.due;
    } else if (!named && other.failures == 0) {
      other.due = std::min(other.due, now);
    }
  }
  if (named) follow(why.holder, now);
}

// A named address still keeps its pause, or two members that name each other would get no rest.
void Search::follow(const std::string& address, Time now) {
  const auto known = std::ranges::find(servers_, address, &Server::address);
  if (known != servers_.end()) {
    if (known->attempt == 0 && known->failures == 0) known->due = std::min(known->due, now);
    return;
  }
  if (servers_.size() == listed_ + most_unlisted) {
    auto oldest = servers_.begin() + static_cast<std::ptrdiff_t>(listed_);
    if (session_ != 0 && oldest->attempt == session_) ++oldest;
    hang_up(*oldest);
    servers_.erase(oldest);
  }
  servers_.push_back({.address = address, .due = now});
}

bool Search::under_way(Attempt attempt) const {
  return attempt != 0 && std::ranges::count(servers_, attempt, &Server::attempt) > 0;
}

// One member's refusal is not the last word while another may answer: its accounts may be out of
// date, or a stranger may have its address by now.
Failure Search::trouble() const {
  const bool all_failed = std::ranges::all_of(
      servers_, [](const Server& server) { return server.trouble.has_value(); });
  const bool all_impostors = std::ranges::all_of(servers_, &Server::impostor);
  std::string reasons;
  for (const Server& server : servers_) {
    if (all_failed && server.trouble->cause == Cause::denied && server.impostor == all_impostors) {
      return *server.trouble;
    }
    if (all_failed && server.trouble->cause == Cause::limit_exceeded) return *server.trouble;
    if (!reasons.empty()) reasons += "; ";
    const std::string reason = server.trouble ? server.trouble->message : "it has not answered";
    const bool says_where = reason.find(server.address) != std::string::npos;
    reasons += has_alternatives() && !says_where ? server.address + ": " + reason : reason;
  }
  return {Cause::unavailable, reasons};
}

Search::Server& Search::server_of(Attempt attempt) {
  check(under_way(attempt), "the attempt is under way");
  return *std::ranges::find(servers_, attempt, &Server::attempt);
}

void Search::dial(Server& server, Time now) {
  server.attempt = ++last_attempt_;
  server.greeted.reset();
  server.due = now + connect_patience * (1 + std::min(server.failures, 3U));
  link_.dial(server.attempt, server.address);
}

void Search::hang_up(Server& server) {
  if (server.attempt != 0) link_.hang_up(std::exchange(server.attempt, 0));
}

void Search::pause(Server& server, Time now) {
  server.due = now + jitter(link_.random(), first_pause, server.failures++,
                            session_ != 0 ? longest_pause_in_session : longest_pause);
}

}  // namespace strake::client
