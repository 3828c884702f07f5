#pragma once
#include <map>

#include <boost/asio/steady_timer.hpp>

#include "net/channel.hpp"
#include "runtime/job_pool.hpp"
#include "runtime/reception.hpp"
#include "runtime/registrar.hpp"

namespace strake::server {

// Listens on `address`, without accepting yet. Throws CannotListen, which names `flag`.
[[nodiscard]] net::asio::ip::tcp::acceptor listen_on(net::asio::io_context& context,
                                                     const net::Address& address, const char* flag);

// Accepts connections, shakes hands and checks accounts, all on a thread that serves no admitted
// client: whatever strangers do, they slow only each other. Commands that change accounts stay
// among them, and so need no seat. So do clients that wait for a primary, since only a server that
// serves knows the accounts.
class Door {
 public:
  // Keeps at most `capacity` connections open, admitted ones included. With `helpers`, that many
  // more threads shake hands, for the crowd that comes after a failover.
  Door(net::asio::io_context& context, net::asio::ip::tcp::acceptor acceptor, const Folder& folder,
       std::size_t capacity, Reception& reception, std::size_t helpers = 0);

  // Sees to those that wait. Call it, on any thread, after the reception has changed or its host
  // may serve again.
  void look_again();

 private:
  struct Stranger {
    Guest guest;
    Time deadline;
    bool shaken = false;
    Time held_until = never;
    std::optional<Buffer> held;  // Its first frame, while it waits for a primary.
    bool submitted = false;      // It is a command, which the registrar has.
  };
  // By order of arrival.
  using Strangers = std::map<std::uint64_t, Stranger>;

  void accept();
  void greet(net::Socket socket);
  void listen_to(std::uint64_t number);
  // `step` says whether it is still a stranger. If that throws, it is refused.
  template <class Step>
  void attend(std::uint64_t number, Step step);
  void shake_hands_elsewhere(std::uint64_t number, std::shared_ptr<net::Channel> channel);
  [[nodiscard]] bool receive(std::uint64_t number, Stranger& stranger, const Buffer& first_frame);
  void admit(Guest& guest, Bytes first_frame, const Reception::State& desk);
  void take_command(std::uint64_t number, Bytes first_frame, Registrar& registrar);
  void attend_to_held();
  void turn_away_oldest(std::string_view reason);
  void patrol();
  [[nodiscard]] std::size_t connections() const { return seats_.use_count() - 1; }

  net::asio::io_context& context_;
  net::asio::ip::tcp::acceptor acceptor_;
  net::asio::steady_timer patrol_timer_;
  net::TlsContext tls_;
  const std::string command_secret_;
  const std::size_t capacity_;
  Reception& reception_;

  bool accepting_ = false;
  std::shared_ptr<const void> seats_ = std::make_shared<char>();  // Each guest holds a copy.
  Strangers strangers_;
  std::uint64_t arrivals_ = 0;
  std::optional<JobPool> helpers_;
};

}  // namespace strake::server
