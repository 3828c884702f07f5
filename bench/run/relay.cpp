#include "bench/run/relay.hpp"

#include <deque>
#include <thread>
#include <utility>
#include <vector>

#include <fmt/format.h>
#include <boost/asio.hpp>

#include "bench/work/address.hpp"

namespace strake::bench {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;
using Socket = std::shared_ptr<tcp::socket>;
using Silences = std::vector<std::pair<Clock::time_point, Clock::time_point>>;

constexpr std::chrono::milliseconds longest_queue(20);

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

asio::awaitable<void> forward(Socket from, Socket to, Duration delay, std::size_t bytes_per_second,
                              const Silences* silences) {
  const auto pipe = std::make_shared<Pipe>();
  pipe->to = std::move(to);
  std::string buffer(std::size_t{bytes_per_second > 0 ? 4U : 64U} << 10, '\0');
  asio::steady_timer timer(from->get_executor());
  Clock::time_point sent;  // When the link will have carried all that it has taken.
  for (boost::system::error_code error; !error;) {
    const std::size_t size =
        co_await from->async_read_some(asio::buffer(buffer), redirect_error(use_awaitable, error));
    sent = std::max(sent, Clock::now());
    Clock::time_point due{};
    for (const auto& [begin, end] : *silences) {
      if (sent + delay >= begin) due = std::max(due, end);
    }
    if (bytes_per_second > 0) sent += Duration(std::chrono::seconds(size)) / bytes_per_second;
    pipe->chunks.emplace_back(std::max(due, sent + delay), buffer.substr(0, size));
    if (pipe->chunks.size() == 1) co_spawn(from->get_executor(), deliver(pipe), asio::detached);
    if (sent > Clock::now() + longest_queue) {
      timer.expires_at(sent - longest_queue / 2);
      co_await timer.async_wait(use_awaitable);
    }
  }
}

}  // namespace

class Relay::Loop {
 public:
  Loop(const Address& server, Duration delay, std::size_t bytes_per_second)
      : server_(tcp::resolver(context_).resolve(server.host, server.port)),
        delay_(delay),
        bytes_per_second_(bytes_per_second) {
    co_spawn(context_, accept(), asio::detached);
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~Loop() { context_.stop(); }

  [[nodiscard]] std::uint16_t port() const { return port_; }
  void silence(Clock::time_point from, Clock::time_point until) {
    post(context_, asio::use_future([&] { silences_.emplace_back(from, until); })).get();
  }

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
    co_spawn(context_, forward(near, far, delay_, bytes_per_second_, &silences_), asio::detached);
    co_spawn(context_, forward(far, near, delay_, bytes_per_second_, &silences_), asio::detached);
  }

  Silences silences_;
  asio::io_context context_{1};
  tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  std::uint16_t port_ = acceptor_.local_endpoint().port();
  tcp::resolver::results_type server_;
  Duration delay_;
  std::size_t bytes_per_second_;
  std::jthread thread_;
};

Relay::Relay(const std::string& url, Duration round_trip, std::size_t bytes_per_second) {
  const Address server = Address::in(url);
  loop_ = std::make_unique<Loop>(server, round_trip / 2, bytes_per_second);
  url_ = fmt::format("{}127.0.0.1:{}{}", server.before, loop_->port(), server.after);
}

Relay::~Relay() = default;

void Relay::silence(Clock::time_point from, Clock::time_point until) {
  loop_->silence(from, until);
}

}  // namespace strake::bench
