#pragma once
#include <map>

#include <boost/asio/steady_timer.hpp>

#include "net/channel.hpp"
#include "runtime/registrar.hpp"

namespace strake::server {

// Listens on `address`, without accepting yet. Throws CannotListen, which names `flag`.
[[nodiscard]] net::asio::ip::tcp::acceptor listen_on(net::asio::io_context& context,
                                                     const net::Address& address, const char* flag);

// Accepts connections, shakes hands and checks accounts, all on a thread that serves no admitted
// client: whatever strangers do, they slow only each other. Commands that change accounts stay
// among them, and so need no seat.
class Door {
 public:
  // Keeps at most `capacity` connections open, admitted ones included.
  Door(net::asio::io_context& context, net::asio::ip::tcp::acceptor acceptor, const Folder& folder,
       std::size_t capacity, ServiceHost& host, Registrar& registrar);

 private:
  struct Stranger {
    Guest guest;
    Time deadline;
    bool shaken = false;
  };
  // By order of arrival.
  using Strangers = std::map<std::uint64_t, Stranger>;

  void accept();
  void greet(net::Socket socket);
  void listen_to(std::uint64_t number);
  void admit(Guest& guest, Bytes first_frame);
  void take_command(std::uint64_t number, Bytes first_frame);
  void turn_away_oldest(std::string_view reason);
  void patrol();
  [[nodiscard]] std::size_t connections() const { return seats_.use_count() - 1; }

  net::asio::io_context& context_;
  net::asio::ip::tcp::acceptor acceptor_;
  net::asio::steady_timer patrol_timer_;
  net::TlsContext tls_;
  const std::string command_secret_;
  Registrar& registrar_;
  const std::size_t capacity_;
  ServiceHost& host_;

  bool accepting_ = false;
  std::shared_ptr<const void> seats_ = std::make_shared<char>();  // Each guest holds a copy.
  Strangers strangers_;
  std::uint64_t arrivals_ = 0;
};

}  // namespace strake::server
