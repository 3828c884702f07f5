#pragma once
#include <list>

#include "core/core.hpp"
#include "serving/session.hpp"

namespace strake::serving {

// Lets one thread at a time into the core, and carries out the effects afterwards. Thread-safe.
//
// 1. A message never waits for the core on its thread. If the core is busy the message is *parked*,
//    and whoever is inside runs it. So a thread that loses its CPU there holds up no view, and a
//    busy core stays in one processor's cache.
// 2. Nobody runs more than a few for others. The rest go to the next thread that has finished with
//    any message, or to the timer.
// 3. A durable state is parked too, and goes before all else. Its thread runs no message, since
//    every commit waits for that thread. Other events wait their turn, and have the next.
class CoreGate {
 public:
  CoreGate(core::Core& core, Host& host, core::HostServices* host_services)
      : core_(core), host_(host), host_services_(host_services), traffic_(core.traffic()) {}

  // The core takes in the message, now or soon, and then the session finishes it.
  void submit(Session& session, protocol::MessageNumber number, protocol::ClientMessage&& message);

  // The core takes it in before any later event or message.
  void submit(Forced forced);

  // Runs some of the parked messages, if the last visitor has left any.
  void help();

  // Gives `event` the core and the time. If there is a `caller`, that is after its parked message,
  // and it is not woken, since it is about to respond. Says when the timer is next due.
  template <class Event>
  Time visit(Event event, const Session* caller = nullptr) {
    Visit visit{.caller = caller};
    announce_visit();
    const core::Core::Effects effects = inside(visit, [&]() STRAKE_REQUIRES(latch_) {
      run_forced();
      run_callers_message(visit);
      event(core_, host_.now());
    });
    carry_out(visit, effects);
    return effects.timer;
  }

 private:
  struct Parked {
    std::shared_ptr<Session> session;
    protocol::MessageNumber number = 0;
    protocol::ClientMessage message;
    Time since;
  };
  using Line = std::list<Parked>;
  struct Visit {
    const Session* caller = nullptr;
    bool runs_messages = true;
    Line run;
    std::optional<Time> timer;  // If the host must bring it forward.
  };

  void announce_visit();
  // Counts a visitor if there is no other, and nothing is parked. Says whether it did.
  [[nodiscard]] bool enter_if_idle();
  // These two are for a visitor that has been counted.
  template <class First>
  [[nodiscard]] core::Core::Effects inside(Visit& visit, First first) {
    const Latched latched(latch_);
    first();
    return end_visit(visit);
  }
  void run_some(Visit visit);
  void run_forced() STRAKE_REQUIRES(latch_);
  // If that is parked. All the others go with it.
  void run_callers_message(Visit& visit) STRAKE_REQUIRES(latch_);
  // Runs some parked messages, unless another visitor is coming.
  [[nodiscard]] core::Core::Effects end_visit(Visit& visit) STRAKE_REQUIRES(latch_);
  void run(Parked& parked) STRAKE_REQUIRES(latch_);
  void run(const Session& session, protocol::MessageNumber number, protocol::ClientMessage& message,
           Time now) STRAKE_REQUIRES(latch_);
  void carry_out(const Visit& visit, const core::Core::Effects& effects);

  core::Core& core_ STRAKE_GUARDED_BY(latch_);
  Host& host_;
  core::HostServices* const host_services_;
  core::Traffic& traffic_;

  alignas(64) Latch latch_;
  Time timer_ STRAKE_GUARDED_BY(latch_) = Time::min();

  alignas(64) Latch parked_latch_;  // Taken after the other.
  // Threads that are inside or on their way in. The last to leave sees to what is parked.
  unsigned visitors_ STRAKE_GUARDED_BY(parked_latch_) = 0;
  std::vector<Forced> forced_ STRAKE_GUARDED_BY(parked_latch_);
  Line parked_ STRAKE_GUARDED_BY(parked_latch_);
  // The last visitor has left messages parked. It changes under that latch.
  alignas(64) std::atomic<bool> deserted_ = false;
};

}  // namespace strake::serving
