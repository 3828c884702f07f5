// How a Client gains and loses sessions: the link's events, and the search for a server.
#include <algorithm>

#include <fmt/format.h>

#include "base/codec.hpp"
#include "base/probe.hpp"
#include "engine/client.hpp"
#include "engine/watcher.hpp"
#include "protocol/packing.hpp"

namespace strake::client {

using protocol::Cause;
using protocol::Failure;

namespace {

bool may_concern_watches(const protocol::ServerFrame& frame) {
  const auto* message = std::get_if<protocol::ServerMessage>(&frame);
  const auto may_answer_one = [](const protocol::Answer& answer) {
    return !std::holds_alternative<protocol::Pages>(answer.reply) &&
           !std::holds_alternative<protocol::Committed>(answer.reply);
  };
  return message == nullptr || !message->notices.touches.empty() ||
         !message->notices.lapsed.empty() || std::ranges::any_of(message->answers, may_answer_one);
}

}  // namespace

void Client::on_connected(Link::Attempt attempt) {
  const Lock lock(mutex_);
  if (!heeds(attempt)) return;
  search_.on_greeted(attempt, now());
  contain([&]() STRAKE_REQUIRES(client_mutex) {
    link_->send(attempt, encode(protocol::Hello{
                             protocol::version, settings_.account, settings_.secret,
                             settings_.label, current_ ? current_->session.witness() : witness_,
                             search_.lineage(), protocol::Release::own(), settings_.prefers_standby,
                             stored_ ? std::optional(stored_->state) : std::nullopt}));
  });
}

void Client::on_frame(Link::Attempt attempt, Bytes frame) {
  Lock lock(mutex_, std::defer_lock);
  try {
    // Only notices have Buffers of their own, and nothing keeps a notice.
    auto decoded = decode<protocol::ServerFrame>(Decoder::borrowing(frame));
    const Time arrived = frame.size() >= LinkSpeed::least_bytes ? now() : never;
    protocol::unpack(decoded);
    lock.lock();
    if (!heeds(attempt) || broken_) return;
    if (arrived != never && is_session(attempt)) note_speed(decoded, frame.size(), arrived);
    ++counters_.messages_received;
    counters_.bytes_received += frame.size();
    const bool concerns_watches = !watchers_with_bells_.empty() && may_concern_watches(decoded);
    take(attempt, std::move(decoded));
    if (is_session(attempt) || !search_.has_alternatives()) gave_up_ = timed_out_ = false;
    if (concerns_watches) mind_bells();
  } catch (const std::exception& error) {
    if (!lock) lock.lock();
    if (!heeds(attempt) && !broken_) return;
    broken_ = true;
    cache_.clear();  // The message may have taken effect in part.
    const char* const fault = dynamic_cast<const Malformed*>(&error) != nullptr
                                  ? "it sent a bad message"
                                  : "this process could not take in a message";
    contain([&]() STRAKE_REQUIRES(client_mutex) {
      drop({Cause::unavailable, fmt::format("{}: {}", fault, error.what())});
    });
  }
  const Waiters::Wakeups ready = waiters_->take_ready(*link_);
  lock.unlock();
  for (Link::Wakeup* wakeup : ready) link_->wake(*wakeup);
}

void Client::take(Link::Attempt attempt, protocol::ServerFrame frame) {
  if (std::holds_alternative<protocol::UnknownFrame>(frame)) return;
  if (const auto* failure = std::get_if<Failure>(&frame)) {
    return failure->cause == Cause::moving && is_session(attempt)
               ? search_.anticipate(failure->holder, now())
               : end_attempt(attempt, *failure);
  }
  if (const auto* members = std::get_if<protocol::Members>(&frame)) {
    return search_.on_members(attempt, *members, now());
  }
  if (const auto* welcomed = std::get_if<protocol::Welcome>(&frame)) {
    return welcome(attempt, *welcomed);
  }
  if (!is_session(attempt)) throw Malformed("no welcome");
  take(std::get<protocol::ServerMessage>(std::move(frame)));
  note_sign_of_life();
}

void Client::welcome(Link::Attempt attempt, const protocol::Welcome& welcome) {
  if (is_session(attempt)) throw Malformed("a second welcome");
  const auto pass_over = [&](const std::string& why) STRAKE_REQUIRES(client_mutex) {
    end_attempt(attempt, {Cause::unavailable, why});
  };
  const bool discarded = left_histories_.contains(welcome.state.history);
  if (const auto objection = search_.objection_to(attempt)) return pass_over(*objection);
  if (search_.is_premature(attempt, now())) {
    return pass_over("another address may have the current copy, and has yet to answer");
  }
  // A standby that is silent may be replaced in the same epoch.
  if (current_ &&
      (discarded || (current_->session.witness().epoch == welcome.state.epoch &&
                     !(settings_.prefers_standby && current_->failure_detector.despairs(now()))))) {
    return pass_over("it has not taken over");
  }
  if (settings_.prefers_standby && !welcome.from_standby &&
      search_.awaits_standby(attempt, now())) {
    return pass_over("it is the primary, and a standby may yet answer");
  }
  if (current_) drop({Cause::unavailable, "another member of the cluster has taken over"});
  if (discarded) {
    went_back_ = true;
    return drop({Cause::history_discarded, {}});
  }
  if (witness_ && witness_->history != welcome.state.history) {
    left_histories_.insert(witness_->history);
    probe<"cache dropped for a new history">();
    ++counters_.restores;
    cache_.clear();
  }
  if (auto stored = std::exchange(stored_, std::nullopt); stored && welcome.has_cached_state) {
    cache_.take_stored(std::move(stored->copies));
    stored_bytes_ = cache_.bytes();
  }
  const Time greeted = search_.on_welcome(attempt);
  current_.emplace(Current{.session = {cache_, welcome, greeted},
                           .failure_detector = FailureDetector(link_->random() >> 24)});
  pace_.note_handshake(now() - greeted);
  ++counters_.sessions;
  has_used_primary_ |= !welcome.from_standby;
  claimed_.note_loss_of_all();
  claimed_.date_all({counters_.restores, welcome.state.commit});
  look_for_lost_claims();
  identify();
}

void Client::take(protocol::ServerMessage message) {
  Session& session = current_->session;
  session.refuse_unknown(message.answers);
  if (message.crowded.value) current_->failure_detector.on_crowded(now());
  current_->ids.note_adopted(message.notices.adopted);
  for (const CheckOutNumber number : message.notices.lapsed) check_outs_.remove(number);
  for (const protocol::Key watch : current_->feeds.take(message, session.id())) {
    session.announce_end(watch);
  }
  const bool called_back = session.receive(std::move(message), now());
  claimed_.take_replies();
  if (has_lost_claims_) look_for_lost_claims();
  if (called_back) {
    ++counters_.callbacks;
    tell();
  }
}

bool Client::has_used_primary() {
  const Lock lock(mutex_);
  return has_used_primary_;
}

void Client::require_more_than_views() const {
  if (settings_.prefers_standby) protocol::only_reads().raise();
}

void Client::note_speed(const protocol::ServerFrame& frame, std::size_t bytes, Time arrived) {
  const auto* message = std::get_if<protocol::ServerMessage>(&frame);
  if (message == nullptr || message->answers.empty()) return;
  const protocol::Answer& answer = message->answers.back();
  if (!std::holds_alternative<protocol::Pages>(answer.reply)) return;
  current_->speed.note(bytes, current_->session.asked_at(answer) + pace_.round_trip(), arrived);
}

void Client::mind_bells() {
  for (Watcher* watcher : watchers_with_bells_) watcher->mind_bell();
}

void Client::on_closed(Link::Attempt attempt, const Failure& why) {
  const Lock lock(mutex_);
  if (heeds(attempt)) contain([&]() STRAKE_REQUIRES(client_mutex) { end_attempt(attempt, why); });
}

void Client::on_heard(Link::Attempt attempt, Time when) {
  const Lock lock(mutex_);
  if (is_session(attempt)) current_->session.hear(when);
}

void Client::on_sending(Link::Attempt attempt, std::uint64_t message, Time when) {
  const Lock lock(mutex_);
  if (is_session(attempt)) current_->session.note_sending(message, when);
}

void Client::on_waiting(Link::Attempt attempt, std::uint64_t message, Time when) {
  const Lock lock(mutex_);
  if (is_session(attempt)) current_->session.note_waiting(message, when);
}

void Client::on_receiving(Link::Attempt attempt, Time when) {
  const Lock lock(mutex_);
  if (!is_session(attempt)) return;
  current_->session.note_receiving(when);
  note_sign_of_life();
}

void Client::on_tick() {
  const Lock lock(mutex_);
  if (closing_) return;
  drop_if_broken();
  if (broken_) return;
  contain([&]() STRAKE_REQUIRES(client_mutex) {
    const Time time = now();
    if (current_ && current_->session.silent(time)) {
      drop({Cause::unavailable, "it has stopped answering"});
    } else if (current_) {
      if (const auto message = current_->session.tick(time)) send(*message);
    }
    search();
    plan_ticks();
  });
}

void Client::plan_ticks() {
  const Time next =
      current_ ? std::min(current_->session.next_tick(), current_->failure_detector.next_tick())
               : Time::min();
  if (std::exchange(next_tick_, next) != next) link_->rest_until(next);
}

void Client::note_sign_of_life() {
  if (!search_.has_alternatives()) return;
  const Time time = now();
  current_->failure_detector.on_heard(current_->session.awaits_answers(), time);
  search_.suspend(time);
}

void Client::search() {
  if (went_back_ || (current_ && !search_.has_alternatives())) return;
  const Time time = now();
  if (current_ && current_->failure_detector.take_ping(time)) std::ignore = ask(protocol::Ping{});
  if (!current_ || current_->failure_detector.aroused(time)) search_.advance(time);
  if (!current_) trouble_ = search_.trouble();
}

void Client::end_attempt(Link::Attempt attempt, const Failure& why) {
  if (attempt != search_.session()) {
    search_.on_failure(attempt, why, now());
    if (current_) return;
    trouble_ = search_.trouble();
    if (barred()) return drop(Failure(trouble_));
  } else {
    // The successor need not outwait the read lease of a client that has said so.
    if (why.cause == Cause::leaving) tell(protocol::Goodbye{});
    drop(why);
  }
  if (search_.has_alternatives() && !barred()) search();
}

// If it throws, the connection stays broken, and it is called again.
void Client::drop(const Failure& why) {
  broken_ = true;
  search_.give_up(why, now());
  trouble_ = why;
  if (current_) {
    witness_ = current_->session.witness();
    current_->feeds.close_all();
    current_->session.end(
        why.cause == Cause::denied
            ? why
            : Failure{Cause::unavailable,
                      fmt::format(
                          "the connection to the server was lost ({}); run the transaction again",
                          why.message)});
    current_.reset();
  }
  plan_ticks();
  broken_ = false;
  mind_bells();
  waiters_->wake_all(*link_);
}

void Client::drop_if_broken() noexcept {
  if (broken_)
    contain([&]() STRAKE_REQUIRES(client_mutex) {
      drop({Cause::unavailable, "this process failed to use it"});
    });
}

}  // namespace strake::client
