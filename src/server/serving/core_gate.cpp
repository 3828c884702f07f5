#include "serving/core_gate.hpp"

#include "base/probe.hpp"
#include "core/parts.hpp"

namespace strake::serving {
namespace {

// The replies to a visit's messages wait until it ends.
constexpr std::size_t most_in_a_visit = 8;

}  // namespace

void CoreGate::submit(Session& session, protocol::MessageNumber number,
                      protocol::ClientMessage&& message) {
  session.begin_message();
  const bool feigned = host_.keeps_core_busy();
  if (!feigned && enter_if_idle()) {
    Visit visit{.caller = &session};
    const core::Core::Effects effects = inside(
        visit, [&]() STRAKE_REQUIRES(latch_) { run(session, number, message, host_.now()); });
    traffic_.core_waits.add({});
    carry_out(visit, effects);
    return session.finish_message(number, message.disclosure);
  }
  Line parked;
  parked.push_back({session.shared_from_this(), number, std::move(message), host_.now()});
  {
    const Latched latched(parked_latch_);
    parked_.splice(parked_.end(), parked);
    if (visitors_ > 0) return;
    if (!feigned) ++visitors_;
  }
  feigned ? host_.set_timer(host_.now()) : run_some({.caller = &session});
}

void CoreGate::submit(Forced forced) {
  const bool feigned = host_.keeps_core_busy();
  if (!feigned && enter_if_idle()) {
    Visit visit{.runs_messages = false};
    return carry_out(visit, inside(visit, [&]() STRAKE_REQUIRES(latch_) {
                       core_.on_forced(std::move(forced), host_.now());
                     }));
  }
  {
    const Latched latched(parked_latch_);
    forced_.push_back(std::move(forced));
    if (visitors_ > 0) return probe<"durable state parked">();
    if (!feigned) ++visitors_;
  }
  feigned ? host_.set_timer(host_.now()) : run_some({.runs_messages = false});
}

bool CoreGate::enter_if_idle() {
  const Latched latched(parked_latch_);
  if (visitors_ > 0 || !parked_.empty() || !forced_.empty()) return false;
  ++visitors_;
  return true;
}

void CoreGate::help() {
  if (!deserted_.load(std::memory_order_relaxed)) return;
  {
    const Latched latched(parked_latch_);
    if (visitors_ > 0 || !deserted_.exchange(false)) return;
    ++visitors_;
  }
  run_some({});
}

void CoreGate::run_some(Visit visit) {
  carry_out(visit, inside(visit, [] {}));
}

void CoreGate::announce_visit() {
  const Latched latched(parked_latch_);
  ++visitors_;
}

void CoreGate::run_callers_message(Visit& visit) {
  if (visit.caller == nullptr || !visit.caller->has_message()) return;
  parked_latch_.lock();
  visit.run.splice(visit.run.end(), parked_);
  parked_latch_.unlock();
  for (Parked& parked : visit.run) run(parked);
}

void CoreGate::run(Parked& parked) {
  const Time now = host_.now();
  core_.note_queueing(now - parked.since);
  run(*parked.session, parked.number, parked.message, now);
}

void CoreGate::run(const Session& session, protocol::MessageNumber number,
                   protocol::ClientMessage& message, Time now) {
  const coherence::SessionId id = session.holder().id;
  try {
    core_.on_message(id, number, message, now);
  } catch (const coherence::Violation& violation) {
    core_.on_violation(id, violation, now);
  }
}

void CoreGate::run_forced() {
  parked_latch_.lock();
  std::vector<Forced> states = std::exchange(forced_, {});
  parked_latch_.unlock();
  for (Forced& forced : states) core_.on_forced(std::move(forced), host_.now());
}

core::Core::Effects CoreGate::end_visit(Visit& visit) {
  for (parked_latch_.lock();; parked_latch_.lock()) {
    if (!forced_.empty()) {
      parked_latch_.unlock();
      run_forced();
    } else if (visit.runs_messages && visitors_ == 1 && visit.run.size() < most_in_a_visit &&
               !parked_.empty()) {
      visit.run.splice(visit.run.end(), parked_, parked_.begin());
      parked_latch_.unlock();
      run(visit.run.back());
    } else {
      break;
    }
  }
  const bool deserted = --visitors_ == 0 && !parked_.empty();
  if (deserted != deserted_) deserted_ = deserted;
  parked_latch_.unlock();
  core::Core::Effects effects = core_.take_effects();
  const Time due = effects.timer;
  if (due < std::exchange(timer_, due)) visit.timer = due;
  if (deserted) visit.timer = host_.now();
  return effects;
}

void CoreGate::carry_out(const Visit& visit, const core::Core::Effects& effects) {
  if (visit.timer) host_.set_timer(*visit.timer);
  if (effects.halt) effects.replaced ? host_.on_replaced(*effects.halt) : host_.halt(*effects.halt);
  for (const auto& [peer, reason] : effects.ousted) host_.note_ousted(peer, reason);
  if (effects.flush) host_.flush();
  for (const Parked& parked : visit.run) {
    parked.session->finish_message(parked.number, parked.message.disclosure);
  }
  for (const auto& woken : effects.woken) {
    const auto session = std::static_pointer_cast<Session>(woken.lock());
    if (session && session.get() != visit.caller) session->wake();
  }
  if (effects.slow_commit && host_services_ != nullptr)
    host_services_->on_slow_commit(*effects.slow_commit);
}

}  // namespace strake::serving
