#pragma once
#include <memory>

#include "cluster/host.hpp"
#include "cluster/settings.hpp"
#include "store/log_driver.hpp"

namespace strake::cluster {

// One server's part in a cluster, for as long as its process lives: events in, effects out. It has
// no I/O, clock or thread of its own, and no call waits for the disk. Call it from one thread at a
// time, except may_serve(). Each `now` is read after its event has happened, and never falls.
class Member {
 public:
  // Its first on_timer() is due at once. Only deferred jobs touch the disk.
  Member(Settings settings, Disk& disk, Host& host, Register& the_register, Time now);
  ~Member();

  // Whether a client's Hello or message, which has arrived by `now`, may be acted on. If not, hold
  // it until Host::resume_serving() or Host::stop_serving(). From any thread, with no lock.
  [[nodiscard]] bool may_serve(Time now) const;

  // `from` is as the link has authenticated it.
  void on_message(const Name& from, Message message, Time now);
  void on_register(const Registered& registered, Time now);

  void on_opened(Store& store, LogDriver& driver, Time now);
  void on_no_store(const std::string& reason, Time now);
  void on_closed(Time now);
  // For LogDriver::Host's send(), in order, and its force_ends().
  void on_group(const Buffer& group, Time now);
  void on_forced(Time now);
  // For its publish(), while the store is not served.
  void on_published(Time now);
  void on_clients_warned(Time now);
  // `last_lost` is when a session last ended without its client's Goodbye, or Time::min().
  void on_leases_returned(Time last_lost, Time now);

  // Due at next_timer(), which any event may move.
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const;

  // Begins to hand over to `successor`, or to the best standby if that is empty. Gives the reason
  // if it cannot.
  [[nodiscard]] std::optional<std::string> switch_over(const Name& successor, Time now);
  [[nodiscard]] Status status(Time now) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace strake::cluster
