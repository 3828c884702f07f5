#pragma once
#include <map>
#include <set>

#include <boost/asio/steady_timer.hpp>

#include "runtime/cluster/greeting.hpp"
#include "runtime/cluster/wire.hpp"

namespace strake::server {

// Takes the calls of commands, and of the members that want to hear this one. For one thread.
class MemberPort {
 public:
  using Reply = std::function<void(const MembersReply&)>;
  struct Events {
    std::function<void(const cluster::Address& member)> on_listener;
    // The caller's account has not been checked. `reply` may be called from any thread.
    std::function<void(Greeting greeting, Reply reply)> on_command;
  };

  // Throws CannotListen.
  MemberPort(net::asio::io_context& context, const cluster::Address& self,
             std::string_view private_key, std::string secret, std::uint64_t process,
             Events events);

  // That process has answered at the member's address. No other caller of that name is told
  // anything.
  void confirm(const cluster::Name& member, std::uint64_t process);
  // The members in whose name a second process keeps calling.
  [[nodiscard]] std::set<cluster::Name> cloned() const;
  // In the order of its lane, or dropped.
  void send(const cluster::Name& to, const Post& post);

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
    Time opened;
  };
  struct LinkName {
    cluster::Name member;
    cluster::Lane lane;
    std::uint64_t process = 0;
    auto operator<=>(const LinkName&) const = default;
  };

  void accept();
  void patrol();
  void greet(std::uint64_t number, const Buffer& frame);
  void answer(std::uint64_t number, const MembersReply& reply);
  void forget(std::uint64_t number);

  net::asio::io_context& context_;
  net::asio::ip::tcp::acceptor acceptor_;
  net::asio::steady_timer patrol_timer_{context_};
  const net::TlsContext tls_;
  const cluster::Name self_;
  const std::string secret_;
  const std::uint64_t process_;
  const Events events_;

  bool accepting_ = false;
  std::uint64_t arrivals_ = 0;
  Time ballast_due_;
  std::map<std::uint64_t, Caller> callers_;  // By order of arrival.
  // Only the newest for each lane, so messages keep their order.
  std::map<LinkName, Link> links_;
  std::map<cluster::Name, std::uint64_t> confirmed_;
};

}  // namespace strake::server
