#pragma once
#include <functional>
#include <limits>
#include <memory>
#include <string>

#include "core/host/host_services.hpp"
#include "core/host/peer.hpp"
#include "core/host/settings.hpp"
#include "protocol/replies.hpp"
#include "store/store.hpp"

namespace strake {
struct Followed;
}

namespace strake::core {
class CatalogueNames;
struct Report;
}  // namespace strake::core

// The boundary between the server's threads and its logic.
namespace strake::serving {

class Confirmations;
class Session;  // Opaque to the host.

// One client's connection. Any thread may call it, but send() and close() come one at a time. No
// call blocks.
class Transport {
 public:
  virtual ~Transport() = default;
  // Encodes, encrypts and writes now, on this thread, as far as the socket takes it. The
  // frame borrows memory that is good only during the call.
  virtual void send(const protocol::ServerFrame& frame) = 0;
  // If true, no more pages are built, and the host calls respond() once it has drained. Small
  // replies still go. `under_way` of the session's replies are being built already.
  [[nodiscard]] virtual bool congested(unsigned under_way) = 0;
  // Asked before each reply of a large view is built. If true, the host has other work to do first,
  // and calls respond() after that.
  [[nodiscard]] virtual bool puts_off_large_reply() { return false; }
  // Called with no latch held. Some thread must call respond() soon, which may be this one, at
  // once.
  virtual void wake() = 0;
  // The service is ready for its next message again.
  virtual void resume() = 0;
  // Closes it after a brief attempt to send what is queued. The service has forgotten it.
  virtual void close() = 0;
};

// Makes and sends a reply that may have to wait for the disk.
struct Job {
  enum class Kind : std::uint8_t {
    fetch,
    scan,     // A bulk fetch, which gives way to all else.
    inquiry,  // A verdict or the status, which must not wait behind a sick page file.
    reply_maker,
    packing,  // It compresses a reply, and gives way to all else.
  };
  // Thrown by a turn, which will have the whole job run again.
  struct Postponed : std::exception {};
  // Calls `read`, which reads those pages, when it is its turn at the disk.
  using Turn = std::function<void(const std::function<void()>& read, std::span<const PageId>)>;
  static void at_once(const std::function<void()>& read, std::span<const PageId> /*pages*/) {
    read();
  }

  Kind kind = Kind::reply_maker;
  // Of a fetch or a scan: the state that it reads, and how many pages it names.
  CommitNumber state = 0;
  std::size_t pages = 0;
  // Only a fetch or a scan takes turns: one for each wait for the disk.
  std::function<void(const Turn&)> run;
};

class Host {
 public:
  virtual ~Host() = default;
  // The log has records to force. Called with no latch held.
  virtual void flush() = 0;
  // A client has seen a commit that the store lacks, and the service answers nobody from now on.
  virtual void halt(const std::string& reason) = 0;
  // Likewise, but the database has gone on in another generation.
  virtual void on_replaced(const std::string& reason) { halt(reason); }
  // On a standby: the primary is to confirm its state, as of now or later. It must not wait.
  virtual void ask_primary() {}
  // on_timer() is wanted by `due`, if that is sooner than it was going to be.
  virtual void set_timer(Time due) = 0;
  // Runs it on another thread. Before the service is destroyed, the host waits for the jobs that
  // are running, and drops the rest.
  virtual void defer(Job job) = 0;
  // For the operator: a session has been ended to make room.
  virtual void note_ousted(const core::Peer& /*peer*/, const std::string& /*reason*/) {}
  [[nodiscard]] virtual Time now() = 0;
  // A simulated host has no second thread to keep the core busy, so it may say that one does.
  [[nodiscard]] virtual bool keeps_core_busy() { return false; }
};

// The server without its sockets and threads: it passes clients' messages to the core, reads the
// pages that they ask for, and sends the replies. The runtime and the simulator both host it.
//
// Thread-safe. One session's on_message() calls come one at a time, in order. respond() may come
// from any thread at any time, even after on_close(). The first on_timer() is due at once.
class Service {
 public:
  Service(core::Settings settings, Store& store, Host& host, core::HostServices* host_services);
  Service(const Service&) = delete;
  Service& operator=(const Service&) = delete;
  ~Service();

  // The host has checked the Hello's version and account, and has `seats` for connections in all.
  // Null if it is refused: the service has then said why, and closed the transport.
  [[nodiscard]] std::shared_ptr<Session> on_open(
      std::shared_ptr<Transport> transport, core::Peer peer, const protocol::Hello& hello,
      std::size_t seats = std::numeric_limits<std::size_t>::max());
  // Runs it to its end on this thread, replies included, unless it needs the core while another
  // thread has that. With `holds_view`, a view's fetch is taken in, but its reply is not begun.
  void on_message(Session& session, protocol::ClientMessage message, bool holds_view = false);
  // Begins the first reply that is held so, if any, and says whether there are more. For when
  // on_message() may be called.
  [[nodiscard]] bool start_held_view(Session& session);
  // Sends a message though nothing is due, for a client whose Ping must wait.
  void show_life(Session& session);
  // Whether on_message() may be called. If not, the transport hears once it may.
  [[nodiscard]] bool is_ready_for(Session& session);
  // Likewise, and after that, for a message that has arrived: on a standby, each waits for the
  // primary's confirmation.
  [[nodiscard]] bool may_act_on_next(Session& session);
  // P4: the client was alive, and heard from the server, at `heard`. From the first call on,
  // nothing else renews its lease. It may come at any time, and never waits for the core.
  void on_heartbeat(Session& session, Time heard);
  // The memory of the session's requests whose replies are yet to be begun.
  [[nodiscard]] std::size_t waiting_bytes(Session& session);
  // Whether its client may still trust its cache, or its claims, without asking.
  [[nodiscard]] static bool has_read_lease(Session& session, Time now);
  // Starts the memory misses of the session's next message.
  static void warm(const Session& session);
  // Sends what the session has waiting.
  void respond(Session& session);
  // The connection has ended. This may follow Transport::close().
  void on_close(Session& session);
  // From the log's thread. If another is in the core, that one may acknowledge the commits, before
  // the core hears of anything else.
  void on_forced(Forced forced);
  // Logs a change of the accounts, one at a time. `done` is told once it is durable, or why it was
  // not admitted, and must not call the service. A revocation ends the account's sessions, and the
  // host must open no more.
  void change_accounts(AccountRecord record, std::function<void(Admission)> done);
  // These two are for a standby. The first takes the place of the last two, one call at a time. The
  // host gives the second the primary's answers, and opens a session only once they cover its
  // Hello.
  void on_followed(Followed followed);
  [[nodiscard]] Confirmations& confirmations();
  // What clients see. It never waits for the core.
  [[nodiscard]] CommitNumber visible_commit() const;
  [[nodiscard]] core::CatalogueNames& names();
  // Gives the next time.
  [[nodiscard]] Time on_timer();
  // For a monitor, so it has totals in place of most rows.
  [[nodiscard]] std::shared_ptr<const core::Report> report();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace strake::serving
