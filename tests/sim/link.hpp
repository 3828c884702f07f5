#pragma once
#include <map>

#include "engine/connection/link.hpp"
#include "sim/network.hpp"

namespace strake::sim {

// A client's process, as the network and the scheduler see it.
struct Workstation {
  Workstation(Scheduler& scheduler, history::Process number, std::string name,
              std::int64_t drift_ppm, Machine& server, Connection::Receiver accept)
      : process(number),
        machine(scheduler, std::move(name), drift_ppm),
        route(scheduler, machine, server, std::move(accept)) {}

  history::Process process;
  Machine machine;
  Route route;
  std::map<std::string, Route*> routes;  // To a cluster's members, by address.
  Duration wake_latency{};               // The most that a woken thread takes to run.
  // A dead process's threads are left to time out, unheard and unrecorded, so that they unwind.
  bool dead = false;
  bool interrupted = false;  // Its threads are to give up their waits, as after Ctrl-C.
  std::uint64_t sleeps = 0;  // How often its threads have waited on its links.
  // By direction: the link reports that part of a message has passed, as a slow one would.
  std::array<bool, 2> trickling{};
};

class Link final : public client::Link {
 public:
  Link(Scheduler& scheduler, Workstation& station) : scheduler_(scheduler), station_(station) {}
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  ~Link() override { stop(); }

  void start(Listener& listener) override;
  void stop() override;
  void connect(Attempt attempt, const std::string& address) override;
  void send(Attempt attempt, Buffer frame) override;
  void disconnect(Attempt attempt) override;
  void rest_until(Time time) override { resting_until_ = time; }

  [[nodiscard]] Time now() override { return station_.machine.now(); }
  [[nodiscard]] std::uint64_t random() override { return scheduler_.dice().next(); }
  void wait(std::unique_lock<std::mutex>& lock, Time deadline, Wakeup& wakeup) override;
  void wake(Wakeup& wakeup) override { signal_of(wakeup).notify(station_.wake_latency); }
  [[nodiscard]] bool interrupted() override { return station_.interrupted; }
  [[nodiscard]] const void* thread() override {
    return std::bit_cast<const void*>(scheduler_.current_task()->number);
  }

 private:
  void tick_later();
  Signal& signal_of(const Wakeup& wakeup) {
    return signals_.try_emplace(&wakeup, scheduler_).first->second;
  }

  Scheduler& scheduler_;
  Workstation& station_;
  std::map<const Wakeup*, Signal> signals_;
  Time resting_until_ = Time::min();
  // Shared with events that may outlive the link. Null once it has stopped.
  std::shared_ptr<Listener*> listener_ = std::make_shared<Listener*>();
  std::map<Attempt, Connection*> connections_;
  Attempt attempt_ = 0;  // The newest.
};

}  // namespace strake::sim
