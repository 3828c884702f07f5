#include "bench/run/relay.hpp"

#include <deque>
#include <thread>
#include <utility>

#include <fmt/format.h>
#include <boost/asio.hpp>

#include "bench/work/address.hpp"

namespace strake::bench {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;
using Socket = std::shared_ptr<tcp::socket>;

// One direction of a connection. An empty chunk is its end.
struct Pipe {
  Socket to;
  std::deque<std::pair<Clock::time_point, std::string>> chunks;
};

asio::awaitable<void> deliver(std::shared_ptr<Pipe> pipe) {
  asio::steady_timer timer(pipe->to->get_executor());
  for (boost::system::error_code error; !pipe->chunks.empty(); pipe->chunks.pop_front()) {
    const auto& [due, bytes] = pipe->chunks.front();
    timer.expires_at(due);
    co_await timer.async_wait(use_awaitable);
    if (bytes.empty()) pipe->to->close();
    co_await async_write(*pipe->to, asio::buffer(bytes), redirect_error(use_awaitable, error));
  }
}

asio::awaitable<void> forward(Socket from, Socket to, Duration delay) {
  const auto pipe = std::make_shared<Pipe>();
  pipe->to = std::move(to);
  std::string buffer(std::size_t{64} << 10, '\0');
  for (boost::system::error_code error; !error;) {
    const std::size_t size =
        co_await from->async_read_some(asio::buffer(buffer), redirect_error(use_awaitable, error));
    pipe->chunks.emplace_back(Clock::now() + delay, buffer.substr(0, size));
    if (pipe->chunks.size() == 1) co_spawn(from->get_executor(), deliver(pipe), asio::detached);
  }
}

}  // namespace

class Relay::Loop {
 public:
  Loop(const Address& server, Duration delay)
      : server_(tcp::resolver(context_).resolve(server.host, server.port)), delay_(delay) {
    co_spawn(context_, accept(), asio::detached);
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~Loop() { context_.stop(); }

  [[nodiscard]] std::uint16_t port() const { return port_; }

 private:
  asio::awaitable<void> accept() {
    for (;;) {
      auto near = std::make_shared<tcp::socket>(co_await acceptor_.async_accept(use_awaitable));
      co_spawn(context_, join(std::move(near)), asio::detached);
    }
  }

  asio::awaitable<void> join(Socket near) {
    const auto far = std::make_shared<tcp::socket>(context_);
    co_await async_connect(*far, server_, use_awaitable);
    near->set_option(tcp::no_delay(true));
    far->set_option(tcp::no_delay(true));
    co_spawn(context_, forward(near, far, delay_), asio::detached);
    co_spawn(context_, forward(far, near, delay_), asio::detached);
  }

  asio::io_context context_{1};
  tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  std::uint16_t port_ = acceptor_.local_endpoint().port();
  tcp::resolver::results_type server_;
  Duration delay_;
  std::jthread thread_;
};

Relay::Relay(const std::string& url, Duration round_trip) {
  const Address server = Address::in(url);
  loop_ = std::make_unique<Loop>(server, round_trip / 2);
  url_ = fmt::format("{}127.0.0.1:{}{}", server.before, loop_->port(), server.after);
}

Relay::~Relay() = default;

}  // namespace strake::bench
