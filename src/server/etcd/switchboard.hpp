#pragma once
#include <thread>

#include "net/call.hpp"

namespace strake::etcd {

// A proxy on the loopback interface, through which etcd calls the voters that have host names.
// etcd's own dial gives up after about a second, lookup included, and keeps no address. So with a
// slow name server it could not reach members that this one does reach.
class Switchboard {
 public:
  // Gives, on any thread, the address of the voter that has this alias. No other call is put
  // through.
  using FindVoter = std::function<std::optional<net::Address>(std::string_view)>;

  explicit Switchboard(FindVoter find_voter);
  Switchboard(const Switchboard&) = delete;
  Switchboard& operator=(const Switchboard&) = delete;
  ~Switchboard() { context_.stop(); }

  // What makes etcd use it, as NAME=VALUE.
  [[nodiscard]] const std::vector<std::string>& environment() const { return environment_; }

 private:
  net::asio::awaitable<void> take_calls();
  net::asio::awaitable<void> put_through(net::Socket caller);

  const FindVoter find_voter_;
  net::asio::io_context context_{1};
  net::asio::ip::tcp::acceptor acceptor_;
  const std::vector<std::string> environment_;
  std::jthread thread_;
};

}  // namespace strake::etcd
