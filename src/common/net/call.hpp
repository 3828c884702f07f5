#pragma once
#include <functional>
#include <list>
#include <memory>
#include <utility>

#include <boost/asio/awaitable.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/time.hpp"
#include "net/channel.hpp"
#include "net/url.hpp"

namespace strake::net {

// Makes one TCP connection to a host, each of whose addresses has a head start on the next. It ends
// with its last owner. For the one thread that runs its context.
class Call : public std::enable_shared_from_this<Call> {
 public:
  // Called once, and not before start() returns.
  using Outcome = std::function<void(boost::system::error_code, Socket)>;

  [[nodiscard]] static std::shared_ptr<Call> start(asio::io_context& context, Address address,
                                                   Outcome outcome);
  Call(asio::io_context& context, Address address, Outcome outcome)
      : context_(context), address_(std::move(address)), outcome_(std::move(outcome)) {}

 private:
  void after(Duration pause, void (Call::*step)());
  void look_up();
  void try_those_due();
  void try_next();
  void finish(std::list<Socket>::iterator socket, boost::system::error_code error);

  asio::io_context& context_;
  const Address address_;
  Outcome outcome_;
  asio::steady_timer timer_{context_};
  std::list<asio::ip::tcp::endpoint> untried_;
  std::list<Socket> trying_;
  Duration head_start_{};
  asio::steady_timer::time_point next_due_;
};

// The same, for a coroutine. Throws boost::system::system_error.
[[nodiscard]] asio::awaitable<Socket> call(asio::io_context& context, Address address,
                                           Duration patience);

}  // namespace strake::net
