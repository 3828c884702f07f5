#pragma once
#include <functional>

#include "cluster/messages.hpp"

namespace strake::cluster {

// A member's effects. None of them waits, or calls the member before it returns.
class Host {
 public:
  virtual ~Host() = default;
  [[nodiscard]] virtual std::uint64_t random() = 0;
  // One line for the server's log.
  virtual void note(const std::string& event) = 0;

  // Whom to keep links to, from now on. It includes this member, unless that has been removed.
  virtual void set_members(const std::vector<Address>& members) = 0;
  // In order, or dropped if there is no link. The member bounds what it sends ahead of answers,
  // except for heartbeats, so a link that takes nothing for some seconds should be made afresh.
  virtual void send(const Name& to, const Message& message) = 0;

  // Runs `job` on a thread that may wait for the disk, and then `done` as an event of the member.
  // Jobs may run side by side. If one throws, stop the server.
  virtual void defer(std::function<void()> job, std::function<void(Time now)> done) = 0;
  // Opens the store AsStandby, lends threads to a LogDriver for it, and calls Member::on_opened().
  // Until it is served, pass it each state that is published. On NotFound or Corrupt, calls
  // Member::on_no_store() instead.
  virtual void open_store() = 0;
  // Ends any sessions, stops those threads, destroys the store and calls Member::on_closed(). No
  // job is running.
  virtual void close_store() = 0;

  // The store is leading, and all earlier read leases have ended, so commits need not wait for
  // them. A store is served once at most.
  virtual void start_serving() = 0;
  // Member::may_serve() has said no, and would now say yes.
  virtual void resume_serving() = 0;
  // Tells each client that the primary is `moving`, gives them time to dial the heir, and calls
  // Member::on_clients_warned(). That only keeps their handshakes out of the pause.
  virtual void warn_clients(const Address& heir) = 0;
  // Ends all sessions. If there is a successor, it first tells each client that it is `leaving`,
  // and calls Member::on_leases_returned() once all have gone. That only saves waiting for their
  // read leases to run out.
  virtual void stop_serving(const std::optional<Address>& successor) = 0;
};

}  // namespace strake::cluster
