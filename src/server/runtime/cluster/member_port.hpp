#pragma once
#include <map>

#include <boost/asio/steady_timer.hpp>

#include "runtime/cluster/greeting.hpp"
#include "runtime/cluster/wire.hpp"

namespace strake::server {

// Takes the calls of other members and of commands. For one thread.
class MemberPort {
 public:
  struct Events {
    std::function<void(const cluster::Name& from, cluster::Message message)> on_message;
    // The caller's account has not been checked. `reply` may be called from any thread.
    std::function<void(Greeting greeting, std::function<void(const Answer&)> reply)> on_command;
  };

  // Throws CannotListen.
  MemberPort(net::asio::io_context& context, const cluster::Address& self,
             std::string_view private_key, std::string secret, Events events);

 private:
  // A connection that is not a member's link: it has yet to greet, or is a command's.
  struct Caller {
    std::shared_ptr<Wire> wire;
    Time deadline;
    bool greeted = false;
  };
  struct Link {
    std::uint64_t number = 0;
    std::shared_ptr<Wire> wire;
  };

  void accept();
  void patrol();
  void on_frame(std::uint64_t number, const Buffer& frame);
  void greet(std::uint64_t number, const Buffer& frame);
  void answer(std::uint64_t number, const Answer& answer);
  void forget(std::uint64_t number);

  net::asio::io_context& context_;
  net::asio::ip::tcp::acceptor acceptor_;
  net::asio::steady_timer patrol_timer_{context_};
  const net::TlsContext tls_;
  const cluster::Name self_;
  const std::string secret_;
  const Events events_;

  bool accepting_ = false;
  std::uint64_t arrivals_ = 0;
  std::map<std::uint64_t, Caller> callers_;  // By order of arrival.
  std::map<cluster::Name, Link> links_;      // Only a member's newest, so its messages keep order.
};

}  // namespace strake::server
