// The Client's calls that wait for its claims. Claims decides what to send.
#include <algorithm>

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "engine/client.hpp"

namespace strake::client {
namespace {

// How long holds() waits for a session: time enough to find a server that is there.
constexpr Duration reconnection = std::chrono::milliseconds(1500);

}  // namespace

protocol::Key Client::claim(std::span<const ObjectId> objects, const std::string& label,
                            Claims::Term term) {
  check_label(label);
  if (objects.size() >= limits::claimed_objects) {
    throw LimitExceeded(
        fmt::format("a connection may claim fewer than {} objects", limits::claimed_objects));
  }
  Lock lock(mutex_);
  const Time until = deadline();
  const Session& session = await_session(lock, until).session;
  if (claimant_ == 0) claimant_ = link_->random();
  const protocol::Key key = claims_.add(objects, label, term, session.commits_under_way());
  advance_claims();
  try {
    while (claims_.under_way(key)) {
      await_session(lock, until);
      if (over(until)) throw Unavailable("the server did not answer in time; try again");
      if (claims_.under_way(key)) link_->wait(lock, until);
    }
    if (claims_.state(key) == Claims::State::refused) claims_.failure(key).raise();
    if (claims_.state(key) != Claims::State::held) {
      throw Unavailable(fmt::format("the server ended the session: {}", trouble_.message));
    }
  } catch (const Error&) {
    if (claims_.remove(key)) current_->session.announce_end(key);  // It may yet be granted.
    throw;
  }
  return key;
}

bool Client::holds(protocol::Key claim) {
  Lock lock(mutex_);
  if (disowned_) trouble_.raise();
  if (claims_.state(claim) == Claims::State::refused) claims_.retry(claim);
  advance_claims();
  const Time until = deadline();
  const Time reconnect_by = std::min(until, now() + reconnection);
  // An answer that outlasts the lease that it brings may be old news, so it is asked for again. A
  // second such shows a slow link, on which no fresher one can be had.
  for (int answers = 0; claims_.state(claim) <= Claims::State::held;) {
    const Time limit = current_ ? until : reconnect_by;
    const bool held = claims_.state(claim) == Claims::State::held;
    if (held && (current_->session.leased(now()) || answers == 2)) {
      return current_->session.alive(now());
    }
    if (over(limit)) return false;
    if (held) {
      answers = await(lock, *ask(protocol::Ping{}), limit) ? answers + 1 : 0;
    } else {
      answers = 0;
      link_->wait(lock, limit);
    }
  }
  return false;
}

void Client::release(protocol::Key claim) {
  Lock lock(mutex_);
  const bool granted = claims_.remove(claim);
  link_->wake();  // A writer may be waiting for it.
  if (!granted) return;
  current_->session.announce_end(claim);
  // Wait, so that whoever is told of the release next finds the objects free.
  std::ignore = await(lock, *ask(protocol::Ping{}), deadline());
}

std::optional<protocol::Failure> Client::secure_claims(Lock& lock, const Footprint& writer,
                                                       const Covering& covering) {
  if (claims_.empty()) return std::nullopt;
  for (const protocol::Key key : covering()) claims_.retry(key);
  advance_claims();
  for (const Time until = deadline(); !writer.failure; link_->wait(lock, until)) {
    const std::vector<protocol::Key> keys = covering();
    const auto missing = std::ranges::find_if(
        keys, [&](protocol::Key key) { return claims_.state(key) != Claims::State::held; });
    if (missing == keys.end()) return std::nullopt;
    if (!claims_.under_way(*missing)) {
      const protocol::Failure& why = claims_.failure(*missing);
      if (why.cause != protocol::Cause::claimed) return why;
      return protocol::lost_claim(why.object,
                                  fmt::format("{} has claimed that object", why.holder));
    }
    if (over(until)) {
      return protocol::Failure{protocol::Cause::unavailable,
                               "the server did not answer in time; run the transaction again"};
    }
  }
  return writer.failure;
}

void Client::advance_claims() {
  if (!current_) return;
  for (const auto& message : claims_.advance(current_->session, claimant_, now())) send(message);
}

}  // namespace strake::client
