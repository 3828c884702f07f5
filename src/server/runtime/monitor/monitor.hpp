#pragma once
#include <functional>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "net/url.hpp"

namespace strake::server {

// Answers GET /metrics and GET /health over plain HTTP, on a thread of its own.
class Monitor {
 public:
  // The JSON of `strake status`, whose lists may be left out, or nothing if the server does not
  // answer.
  using Source = std::function<std::optional<std::string>()>;

  // Throws CannotListen.
  Monitor(const net::Address& address, Source source);
  Monitor(const Monitor&) = delete;
  Monitor& operator=(const Monitor&) = delete;
  ~Monitor() { context_.stop(); }

  [[nodiscard]] const net::Address& address() const { return address_; }

 private:
  Source source_;
  boost::asio::io_context context_{1};
  boost::asio::ip::tcp::acceptor acceptor_;
  net::Address address_;
  std::jthread thread_;
};

}  // namespace strake::server
