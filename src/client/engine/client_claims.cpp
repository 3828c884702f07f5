// The Client's claims.
#include <fmt/format.h>
#include <strake/errors.hpp>

#include "engine/client.hpp"
#include "model/limits.hpp"

namespace strake::client {

protocol::Key Client::claim(std::span<const ObjectId> objects, const std::string& label) {
  check_label(label);
  if (objects.size() > limits::claimed_objects) {
    throw LimitExceeded(fmt::format("a connection may claim {} objects", limits::claimed_objects));
  }
  const auto pages = by_page({objects.begin(), objects.end()});
  Lock lock(mutex_);
  const protocol::Key key = ++last_key_;
  if (!identity_) {
    identity_ = link_->random();
    if (current_) identify();
  }
  try {
    Patience patience(deadline());
    for (unsigned retries = 0;; back_off(lock, retries++)) {
      protocol::Reply reply = insist(lock, protocol::TakeClaim{key, label, pages}, patience);
      // For a read lease, someone may still believe in a claim that has ended.
      const auto* failure = std::get_if<protocol::Failure>(&reply);
      if (failure != nullptr && failure->cause == protocol::Cause::unavailable &&
          !over(patience.deadline)) {
        continue;
      }
      std::ignore = expect<protocol::Done>(reply);
      current_->claims.insert(key);
      return key;
    }
  } catch (const Claimed&) {
    throw;
  } catch (const std::exception&) {
    if (lock && current_) announce_end(key);  // It may yet be granted.
    throw;
  }
}

bool Client::guard(protocol::Key claim, std::span<const ObjectId> objects,
                   const std::function<ClaimedObjects::State()>& read) {
  Lock lock(mutex_);
  claimed_.add(claim, objects, link_->thread());
  // The claim does not stop these, and has missed their sending, so the read must follow them.
  Time until = deadline();
  for (const auto& commit : current_ ? current_->session.commits_under_way() : Calls{}) {
    if (!await(lock, *commit, until) && !commit->lost) {
      throw Unavailable("the server did not answer in time; try again");
    }
  }
  if (!has_claim(claim)) return false;  // Such a commit may be in doubt, and come after the read.
  lock.unlock();
  const ClaimedObjects::State state = read();
  lock.lock();
  claimed_.fill(claim, state);
  if (!has_claim(claim)) claimed_.note_loss(claim);
  if (has_lost_claims_ || !has_claim(claim)) look_for_lost_claims();
  return true;
}

bool Client::has_claim(protocol::Key claim) const {
  return connected() && current_->claims.contains(claim);
}

bool Client::was_granted(protocol::Key claim) {
  const Lock lock(mutex_);
  return has_claim(claim);
}

bool Client::holds(protocol::Key claim) {
  Lock lock(mutex_);
  const Time until = deadline();
  // An answer that outlasts the lease that it brings may be old news, so it is asked for again. A
  // second such shows a slow link, on which no fresher one can be had.
  Time enough = never;  // The first question waits its turn, as any request does.
  for (int answers = 0; has_claim(claim); enough = until) {
    if (current_->session.use_lease(now()) || answers == 2) {
      contain([&]() STRAKE_REQUIRES(client_mutex) { plan_ticks(); });
      return true;
    }
    switch (ping(lock, enough)) {
      case Echo::recent: answers = now() < until ? answers + 1 : 2; break;
      case Echo::stale: answers = 0; break;
      case Echo::missing:
        if (link_->interrupted()) return false;  // The caller raises, and so tells nobody.
        give_up(claim);
    }
  }
  tell_of_loss(claim);
  return false;
}

void Client::tell_of_loss(protocol::Key claim) {
  look_for_lost_claims();
  // An interrupted caller raises something else, and so tells nobody.
  if (!link_->interrupted()) claimed_.note_told(claim, link_->thread());
}

void Client::look_for_lost_claims() {
  if (!connected()) claimed_.note_loss_of_all();
  has_lost_claims_ = claimed_.may_have_lost_any();
}

std::vector<ClaimedObjects::Entry> Client::release(protocol::Key claim,
                                                   ClaimedObjects::Parting parting) noexcept {
  Lock lock(mutex_);
  if (!has_claim(claim)) look_for_lost_claims();
  claimed_.remove(claim, parting,
                  has_claim(claim) ? std::optional(counters_.sessions) : std::nullopt);
  std::vector<ClaimedObjects::Entry> undated;
  try {
    if (has_lost_claims_) undated = claimed_.undated(claim, counters_.sessions);
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the next session dates them.
  }
  if (give_up(claim)) {
    std::shared_ptr<Call> call;
    contain([&]() STRAKE_REQUIRES(client_mutex) {
      call = ask(protocol::Ping{});
      claimed_.await_proof(claim, call);
    });
    // Wait, so that whoever is told of the release next finds the objects free.
    if (call && !gave_up_) std::ignore = ping(lock, never, call);
  }
  if (has_lost_claims_) look_for_lost_claims();
  return undated;
}

bool Client::give_up(protocol::Key claim) noexcept {
  if (!current_ || current_->claims.erase(claim) == 0) return false;
  claimed_.note_loss(claim);
  announce_end(claim);
  tell();
  return true;
}

Client::Echo Client::ping(Lock& lock, Time enough, std::shared_ptr<Call> call) noexcept {
  Echo echo = Echo::missing;
  contain([&]() STRAKE_REQUIRES(client_mutex) {
    const Duration useful = current_->session.lease() * 5 / 8;
    if (!call) call = ask(protocol::Ping{});
    const auto stale = [&] { return std::max(call->sent, call->still_here) + useful; };
    for (Time due = deadline(); !await(lock, *call, due, std::max(enough, stale()));) {
      if (call->lost || over(due) || now() >= stale()) return;
    }
    echo = now() < stale() ? Echo::recent : Echo::stale;
  });
  return echo;
}

void Client::identify() {
  if (identity_)
    contain(
        [&]() STRAKE_REQUIRES(client_mutex) { std::ignore = ask(protocol::Identify{*identity_}); });
}

std::optional<Verdict> Client::verdict_if_any(Lock& lock, const TransactionId& id) {
  try {
    return insist<Verdict>(lock, protocol::AskOutcome{id});
  } catch (const HistoryDiscarded&) {
    return std::nullopt;
  }
}

void Client::settle_claimed(Lock& lock) {
  while (const auto id = claimed_.doubt()) claimed_.settle(*id, verdict_if_any(lock, *id));
}

}  // namespace strake::client
