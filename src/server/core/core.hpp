#pragma once
#include <functional>
#include <limits>
#include <memory>

#include "core/host.hpp"
#include "core/settings.hpp"

namespace strake::core {

struct Report;

[[nodiscard]] protocol::Failure server_full(bool of_files);

// The server's protocol logic: events in, effects out through the Host. It has no I/O, clock or
// thread of its own, and is called from one thread at a time.
class Core {
 public:
  Core(Settings settings, Store& store, Host& host, Time now);
  ~Core();

  // The host has checked the Hello's version and account, and has `seats` for connections in all.
  void on_open(ConnectionId connection, Peer peer, const protocol::Hello& hello, Time now,
               std::size_t seats = std::numeric_limits<std::size_t>::max());
  void on_message(ConnectionId connection, protocol::ClientMessage message, Time now);
  // Starts bringing a message that will soon come, and its session, into the processor's cache.
  void anticipate(ConnectionId connection, const protocol::ClientMessage& message) const;
  // P4: the client was alive, and heard from the server, at `heard`. From the first call on,
  // nothing else renews its lease: a message may have been on its way for any time.
  void on_heartbeat(ConnectionId connection, Time heard);
  void on_close(ConnectionId connection, Time now);
  void on_forced(Forced forced, Time now);
  // Logs a change of the accounts, one at a time. `done` is told once it is durable, or why it was
  // not admitted. A revocation ends the account's sessions, and the host must open no more.
  void change_accounts(AccountRecord record, std::function<void(Admission)> done, Time now);
  // Due at next_timer(), which any event may move.
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const;
  [[nodiscard]] std::shared_ptr<const Report> report(Time now) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace strake::core
