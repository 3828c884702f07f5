#pragma once
#include <deque>
#include <functional>
#include <list>
#include <memory>

#include <boost/asio/steady_timer.hpp>

#include "link/reactors.hpp"
#include "net/channel.hpp"
#include "net/url.hpp"
#include "protocol/failure.hpp"

namespace strake::net {

// Makes one connection: races a host's IP addresses as in RFC 8305, shakes hands and
// checks the server's key. It is for the reactor's thread only.
class Dialer : public std::enable_shared_from_this<Dialer> {
 public:
  // One of these is called, once, unless cancel() comes first.
  struct Outcomes {
    std::function<void(std::unique_ptr<Channel>)> connected;
    std::function<void(const protocol::Failure&)> failed;
  };

  Dialer(Reactor& reactor, Address address, std::string server_key, Outcomes outcomes);
  void start(const Lookups::Endpoints& endpoints);
  void cancel();

 private:
  void try_next_address();
  void finish_try(std::list<Socket>::iterator socket, boost::system::error_code error);
  void shake_hands();
  void give_up_after(Duration span);
  void fail(const protocol::Failure& why);

  // Makes `step` into a handler that does nothing once this is over, and fails if it throws.
  template <class... Results, class Step>
  auto then(Step step);

  Reactor& reactor_;
  const Address address_;
  const std::string server_key_;
  std::optional<Outcomes> outcomes_;  // Until it is over.

  std::deque<asio::ip::tcp::endpoint> untried_;
  std::list<Socket> trying_;
  asio::steady_timer timer_;  // For the next address, or else for giving up.
  std::unique_ptr<Channel> channel_;
};

[[nodiscard]] protocol::Failure no_connection(const Address& address, std::string_view reason);
// Blames this process if it has run out of descriptors, threads or memory, and else the server.
[[nodiscard]] protocol::Failure failure_of(const Address& address, const std::exception& error);

}  // namespace strake::net
