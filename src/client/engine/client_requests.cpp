// How a Client sends requests, and waits for a session and for replies.
#include <algorithm>

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "base/check.hpp"
#include "base/codec.hpp"
#include "engine/client.hpp"

namespace strake::client {

using protocol::Cause;

void Client::wait(Lock& lock, Time deadline, const Waiters::Condition& condition) {
  try {
    waiters_->wait(*link_, lock, deadline, condition);
  } catch (const std::exception&) {
    broken_ = true;  // It may have been reading the socket.
    throw;
  }
}

Client::Current& Client::await_session(Lock& lock, Time deadline) {
  const auto has_one = [this]() STRAKE_REQUIRES(client_mutex) { return connected(); };
  for (drop_if_broken(); !connected(); wait(lock, deadline, has_one)) {
    raise_if_barred();
    if (over(deadline)) {
      note_giving_up(deadline);
      if (trouble_.cause == Cause::limit_exceeded) throw Unavailable(trouble_.message);
      throw Unavailable(
          fmt::format("cannot reach the server: {}; check that it is running at the URL's address",
                      trouble_.message));
    }
  }
  return *current_;
}

void Client::send(const protocol::ClientMessage& message) {
  check(!broken_, "no message follows one that may be missing");
  ++counters_.messages_sent;
  current_->feeds.note_sent(message);
  link_->send(search_.session(), encode(message));
  if (search_.has_alternatives() && current_->session.awaits_answers() &&
      current_->failure_detector.on_asked(now())) {
    plan_ticks();
  }
}

void Client::tell(protocol::Request request) noexcept {
  if (connected())
    contain([&]() STRAKE_REQUIRES(client_mutex) {
      send(current_->session.tell(std::move(request), now()));
    });
}

void Client::announce_end(protocol::Key key) noexcept {
  contain([&]() STRAKE_REQUIRES(client_mutex) { current_->session.announce_end(key); });
}

std::shared_ptr<Call> Client::ask(protocol::Request request, Footprint* asker) {
  auto call = std::make_shared<Call>();
  ask(std::move(request), call, asker);
  return call;
}

void Client::ask(protocol::Request request, const std::shared_ptr<Call>& call, Footprint* asker) {
  call->lost = !connected();
  if (call->lost) return;
  const std::size_t size = encoded_size(request);
  if (auto refusal = current_->session.refusal(request, size)) {
    call->reply = std::move(*refusal);
    return;
  }
  if (auto* fetch = std::get_if<protocol::Fetch>(&request)) {
    // Compressing gives way to the server's other work, so a fetch that takes locks goes without.
    fetch->pack = current_->speed.is_slow(pace_.round_trip()) && (fetch->bulk || !asker->locking);
    counters_.page_misses += fetch->pages.size();
  }
  call->round = counters_.round_trips + 1;
  try {
    if (size > Session::large_request) send(current_->session.tell({}, now()));
    send(current_->session.ask(std::move(request), call, asker, now()));
  } catch (const std::exception&) {
    broken_ = call->lost = true;
    throw;
  }
}

bool Client::await(Lock& lock, const Call& call, Time& deadline, Time latest) {
  const Time began = now();
  const Time due = deadline;
  // The answer to a later request may take back some of the time that the link had gained it.
  const auto has_news = [&]() STRAKE_REQUIRES(client_mutex) {
    return call.done() || broken_ || call.link_progress.put_off(due, began) < deadline;
  };
  for (;; wait(lock, std::min(deadline, latest), std::cref(has_news))) {
    drop_if_broken();
    deadline = call.link_progress.put_off(due, began);
    if (call.done() || over(deadline)) break;
    if (now() >= latest) return false;
  }
  if (!Unattended::here()) counters_.round_trips = std::max(counters_.round_trips, call.round);
  if (!call.done()) note_giving_up(deadline);
  return call.reply.has_value();
}

bool Client::await(Lock& lock, const Call& call, Patience& patience) {
  const bool answered = await(lock, call, patience.deadline);
  if (call.lost) patience.note_lost();
  return answered;
}

bool Client::await(Lock& lock, const Call& call) {
  Time until = deadline();
  return await(lock, call, until);
}

protocol::Reply Client::insist(Lock& lock, const protocol::Request& request, Patience& patience) {
  for (;;) {
    await_session(lock, patience.deadline);
    const std::uint64_t session = counters_.sessions;
    const std::shared_ptr<Call> call = ask(request);
    if (await(lock, *call, patience) && current_ && counters_.sessions == session) {
      return std::move(*call->reply);
    }
    if (over(patience.deadline)) throw Unavailable("the server did not answer in time; try again");
  }
}

}  // namespace strake::client
