#pragma once
#include <functional>

#include "cluster/messages.hpp"
#include "store/as_member.hpp"
#include "store/replica/followed_log.hpp"

namespace strake::cluster {

// All that a member does to the outside world. No call waits, except save(), and none calls the
// member back before it returns.
class Host {
 public:
  using Event = std::function<void(Time now)>;

  virtual ~Host() = default;
  [[nodiscard]] virtual std::uint64_t random() = 0;
  // One line for the server's log.
  virtual void note(const std::string& event) = 0;

  // Whom to keep links to, from now on. It includes this member, unless that has been removed.
  virtual void set_members(const std::vector<Address>& members) = 0;
  // In order, or dropped if there is no link. The member bounds what it sends ahead of answers,
  // except for heartbeats, so a link that takes nothing for some seconds should be made afresh.
  virtual void send(const Name& to, const Message& message) = 0;

  // From any thread. Runs them in order, as events of the member.
  virtual void post(Event event) = 0;
  // Runs `job` on a thread that may wait for the disk, destroys it, and then posts `done`. Jobs run
  // side by side. If one throws, stop the server.
  virtual void defer(std::function<void()> job, Event done) = 0;
  // Forces it to the disk, even a full one. Only deferred jobs call this, one at a time.
  virtual void save(const Membership& membership) = 0;
  // Forces to the disk that the next start must call Member::on_unchecked_copy(), unless this copy
  // has been checked by then. False if it cannot. Only deferred jobs call this.
  [[nodiscard]] virtual bool remember_unchecked_copy() = 0;

  // Makes Store(disk, options, how), lends threads to a LogDriver and to maintenance as a single
  // server does, and calls Member::on_opened(). The driver publishes nothing until the store is
  // served. If Store throws, calls Member::on_no_store() instead.
  virtual void open_store(AsMember how) = 0;
  // Ends any sessions, stops those threads, destroys the store and calls Member::on_closed(). No
  // job that uses it is running.
  virtual void close_store() = 0;
  // Calls LogDriver::on_work(). Only while the store is open.
  virtual void wake_log() = 0;

  // The store's epoch has begun, and all earlier read leases have ended, so commits need not wait
  // for them.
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
  // After that: destroys the service and the archiver, but keeps the store open, and calls
  // Member::on_service_ended(). The store may then be served again.
  virtual void end_service() = 0;
  // What the clients of its service as a primary see. Nothing unless that answers them.
  [[nodiscard]] virtual std::optional<CommitNumber> visible_commit() = 0;

  // Starts a service with Settings::on_standby, which passes ask_primary() to Member::on_reader().
  virtual void admit_readers() = 0;
  // For that service, if it has started.
  virtual void confirm(const Confirmation& confirmation) = 0;
  // Ends its sessions, destroys it and calls Member::on_readers_gone(). Its store may have been
  // closed already, which does the first two as well.
  virtual void dismiss_readers() = 0;

  // A serving quorum of another generation outranks this folder. Marks it, and stops the server.
  virtual void give_way_to(const Evidence& quorum) = 0;
};

}  // namespace strake::cluster
