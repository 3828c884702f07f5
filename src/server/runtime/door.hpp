#pragma once
#include <map>

#include <boost/asio/steady_timer.hpp>

#include "runtime/roster.hpp"
#include "runtime/stranger.hpp"

namespace strake::server {

// Listens on `address`, without accepting yet. Throws CannotListen, which names `flag`.
[[nodiscard]] net::asio::ip::tcp::acceptor listen_on(net::asio::io_context& context,
                                                     const net::Address& address, const char* flag);

// How many of `capacity` connections may be sessions. The rest are kept for handshakes, so that
// even a full server can hear who is asking.
[[nodiscard]] std::size_t most_admitted(std::size_t capacity);

// Accepts connections, has the workers shake hands with them, and checks their accounts. That reads
// a file, so the door has a thread of its own: the one that runs `context`.
class Door {
 public:
  // Called on the door's thread.
  struct Listener {
    std::function<void(Guest, protocol::Hello)> admit;
    std::function<void(std::string_view account)> on_revoked;
    // If set, what to say instead of denying an account, while the roster may be out of date.
    std::function<std::optional<protocol::Failure>()> excuse;
  };

  // Keeps at most `capacity` connections open, admitted ones included.
  Door(net::asio::io_context& context, net::asio::ip::tcp::acceptor acceptor, const Folder& folder,
       Roster& roster, std::size_t capacity, Workers& workers, Listener listener);
  Door(const Door&) = delete;
  Door& operator=(const Door&) = delete;
  ~Door();

  // The door does this by itself before each admission, and several times a second.
  void end_revoked_sessions();

 private:
  struct Arrival {
    std::shared_ptr<Stranger> stranger;
    Time deadline;
  };

  void accept();
  void greet(net::Socket socket);
  void admit(std::uint64_t number);
  void turn_away_oldest(std::string_view reason);
  void patrol();
  [[nodiscard]] std::size_t connections() const { return seats_.use_count() - 1; }

  net::asio::io_context& context_;
  net::asio::ip::tcp::acceptor acceptor_;
  net::asio::steady_timer patrol_timer_;
  net::TlsContext tls_;
  Roster& roster_;
  const std::size_t capacity_;
  Workers& workers_;
  const Listener listener_;

  bool accepting_ = false;
  std::shared_ptr<const void> seats_ = std::make_shared<char>();  // Each guest holds a copy.
  std::map<std::uint64_t, Arrival> strangers_;                    // By order of arrival.
  std::uint64_t arrivals_ = 0;
};

}  // namespace strake::server
