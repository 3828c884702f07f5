#include "serving/core_gate.hpp"

#include <array>
#include <ranges>

#include "core/parts.hpp"

namespace strake::serving {
namespace {

// The replies to a visit's messages wait until it ends.
constexpr std::size_t most_in_a_visit = 8;
// So that a flood of other messages starves no update.
constexpr unsigned most_to_pass = 16;

bool only_opens(const protocol::ClientMessage& message) {
  return !message.disclosure.begun.empty() &&
         std::holds_alternative<protocol::Fetch>(message.request);
}

}  // namespace

void CoreGate::submit(Session& session, protocol::MessageNumber number,
                      protocol::ClientMessage message, bool awaited) {
  session.begin_message();
  const bool gives_way = !awaited && only_opens(message);
  auto parked = std::make_unique<Parked>(
      Parked{session.shared_from_this(), number, std::move(message), host_.now()});
  const bool feigned = host_.keeps_core_busy();
  {
    const Latched latched(parked_latch_);
    (gives_way ? opening_ : continuing_).push_back(std::move(parked));
    if (visitors_ > 0) return;
    if (!feigned) ++visitors_;
  }
  if (feigned) return host_.set_timer(host_.now());
  Visit visit{.caller = &session};
  {
    const Latched latched(latch_);
    end_visit(visit);
  }
  carry_out(visit);
}

void CoreGate::announce_visit() {
  const Latched latched(parked_latch_);
  ++visitors_;
}

void CoreGate::run_callers_message(Visit& visit) {
  if (visit.caller == nullptr || !visit.caller->has_message()) return;
  parked_latch_.lock();
  std::array earlier{std::exchange(continuing_, {}), std::exchange(opening_, {})};
  parked_latch_.unlock();
  for (auto& parked : std::views::join(earlier)) run(std::move(parked), visit);
}

std::unique_ptr<CoreGate::Parked> CoreGate::take_next() {
  const bool opens = continuing_.empty() || (!opening_.empty() && passed_++ == most_to_pass);
  Line& line = opens ? opening_ : continuing_;
  if (line.empty()) return nullptr;
  if (opens) passed_ = 0;
  auto next = std::move(line.front());
  line.pop_front();
  return next;
}

void CoreGate::run(std::unique_ptr<Parked> parked, Visit& visit) {
  const Time now = host_.now();
  const coherence::SessionId session = parked->session->holder().id;
  try {
    core_.on_message(session, parked->number, parked->message, now);
  } catch (const coherence::Violation& violation) {
    core_.on_violation(session, violation, now);
  }
  traffic_.core_waits.add(now - parked->since);
  visit.run.push_back(std::move(parked));
}

void CoreGate::end_visit(Visit& visit) {
  bool deserted = false;  // Messages are parked, and nobody is coming.
  for (;;) {
    parked_latch_.lock();
    auto next = visitors_ == 1 && visit.run.size() < most_in_a_visit ? take_next() : nullptr;
    if (!next) deserted = --visitors_ == 0 && !(continuing_.empty() && opening_.empty());
    parked_latch_.unlock();
    if (!next) break;
    run(std::move(next), visit);
  }
  visit.effects = core_.take_effects();
  const Time due = visit.effects.timer;
  if (due < std::exchange(timer_, due)) visit.timer = due;
  if (deserted) visit.timer = host_.now();
}

void CoreGate::carry_out(const Visit& visit) {
  const core::Core::Effects& effects = visit.effects;
  if (visit.timer) host_.set_timer(*visit.timer);
  if (effects.halt) host_.halt(*effects.halt);
  for (const auto& [peer, reason] : effects.ousted) host_.note_ousted(peer, reason);
  if (effects.flush) host_.flush();
  for (const auto& parked : visit.run) {
    parked->session->finish_message(parked->number, parked->message.disclosure);
  }
  for (const auto& woken : effects.woken) {
    if (const auto responder = woken.lock(); responder && responder.get() != visit.caller) {
      responder->wake();
    }
  }
  if (effects.slow_commit && premises_ != nullptr) premises_->on_slow_commit(*effects.slow_commit);
}

}  // namespace strake::serving
