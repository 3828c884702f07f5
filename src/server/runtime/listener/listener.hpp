#pragma once
#include <map>

#include <boost/asio/steady_timer.hpp>

#include "net/channel.hpp"
#include "runtime/accounts/account_service.hpp"
#include "runtime/listener/routing.hpp"
#include "runtime/threads/job_pool.hpp"

namespace strake::server {

// Listens on `address`, without accepting yet. Throws CannotListen, which names `flag`.
[[nodiscard]] net::asio::ip::tcp::acceptor listen_on(net::asio::io_context& context,
                                                     const net::Address& address, const char* flag);

// Accepts connections, has a pool do their TLS handshakes, and authenticates them. Those threads
// serve no admitted client, so pending clients can slow only each other. Commands that change
// accounts stay pending, and so do not count against the limit on sessions (the *seats*). So do
// clients that wait for a primary, since only a server that serves knows the accounts.
class Listener {
 public:
  // A cluster's clients dial several members, and hang up on all but one.
  enum class HangUps : std::uint8_t { logged, expected };

  // Keeps at most `capacity` connections open, admitted ones included.
  Listener(net::asio::io_context& context, net::asio::ip::tcp::acceptor acceptor,
           const Folder& folder, std::size_t capacity, Routing& routing,
           HangUps hang_ups = HangUps::logged);

  // Sees to those that wait. Call it, on any thread, after the routing has changed or its host
  // may serve again.
  void look_again();
  // Admitted or not. For any thread.
  [[nodiscard]] std::size_t connections() const { return seats_.use_count() - 1; }

 private:
  struct PendingClient {
    IncomingClient incoming_client;
    Time deadline;
    bool shaken = false;
    Time arrived = never;  // Its first frame.
    bool prefers_standby = false;
    std::optional<Buffer> held;  // Its first frame, while it waits for a primary.
    bool submitted = false;      // It is a command, which the account service has.
  };
  // By order of arrival.
  using PendingClients = std::map<std::uint64_t, PendingClient>;

  void accept();
  void greet(net::Socket socket);
  void listen_to(std::uint64_t number);
  // `step` says whether it is still a pending client. If that throws, it is refused.
  template <class Step>
  void attend(std::uint64_t number, Step step);
  void shake_hands_elsewhere(std::uint64_t number, std::shared_ptr<net::Channel> channel);
  [[nodiscard]] bool receive(std::uint64_t number, PendingClient& pending_client,
                             const Buffer& first_frame);
  // In a cluster, tells the client who the members are, and notes that it has called.
  void name_members(IncomingClient& incoming_client, const Buffer& hello,
                    const Routing::State& route, bool serves, bool sent_on, Time now);
  // Whether this standby may answer its Hello. If not yet, it is attended to again.
  [[nodiscard]] bool is_confirmed(std::uint64_t number, Time arrived, const Routing::State& route);
  void admit(IncomingClient& incoming_client, Bytes first_frame, const Routing::State& route,
             ServiceHost& host, const ActiveAccounts& accounts);
  void take_command(std::uint64_t number, Bytes first_frame, AccountService& account_service);
  void attend_to_held();
  void attend_if_held(std::uint64_t number);
  void turn_away_oldest(std::string_view reason);
  void patrol();

  net::asio::io_context& context_;
  net::asio::ip::tcp::acceptor acceptor_;
  net::asio::steady_timer patrol_timer_;
  net::TlsContext tls_;
  const std::string command_secret_;
  const std::size_t capacity_;
  Routing& routing_;
  const HangUps hang_ups_;

  bool accepting_ = false;
  std::shared_ptr<const void> seats_ =
      std::make_shared<char>();  // Each incoming client holds a copy.
  PendingClients pending_clients_;
  std::uint64_t arrivals_ = 0;
  std::size_t handshakes_in_pool_ = 0;
  JobPool handshakers_;
};

}  // namespace strake::server
