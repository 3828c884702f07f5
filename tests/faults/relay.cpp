#include "faults/relay.hpp"

#include <array>
#include <atomic>
#include <thread>
#include <utility>
#include <vector>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/asio/write.hpp>

#include "net/url.hpp"

namespace strake::faults {

namespace asio = boost::asio;
using asio::ip::tcp;

class Relay::Pumps {
 public:
  Pumps(std::uint16_t server_port, std::optional<std::size_t> bytes_per_second,
        std::size_t packet_bytes)
      : server_(loopback(server_port)),
        bytes_per_second_(bytes_per_second),
        packet_bytes_(packet_bytes) {
    asio::co_spawn(context_, accept(), asio::detached);
    thread_ = std::jthread([this] { context_.run(); });
  }
  Pumps(const Pumps&) = delete;
  Pumps& operator=(const Pumps&) = delete;
  ~Pumps() { context_.stop(); }

  [[nodiscard]] std::uint16_t port() const { return port_; }
  void cut(Cut cut) { cut_ = cut; }

  void sever() {
    asio::post(context_, asio::use_future([this] {
                 for (const auto& known : std::exchange(pairs_, {})) {
                   if (const auto pair = known.lock()) pair->close();
                 }
               }))
        .get();
  }

 private:
  struct Pair {
    tcp::socket client;
    tcp::socket server;

    void close() {
      client.close();
      server.close();
    }
  };

  static constexpr auto result = asio::as_tuple(asio::use_awaitable_t<>{});

  static tcp::endpoint loopback(std::uint16_t port) {
    return {asio::ip::address_v4::loopback(), port};
  }

  asio::awaitable<void> accept() {
    for (;;) {
      const auto pair = std::make_shared<Pair>(Pair{tcp::socket(context_), tcp::socket(context_)});
      co_await acceptor_.async_accept(pair->client, asio::use_awaitable);
      const auto [error] = co_await pair->server.async_connect(server_, result);
      if (error) continue;
      pair->client.set_option(tcp::no_delay(true));
      pair->server.set_option(tcp::no_delay(true));
      pairs_.push_back(pair);
      asio::co_spawn(context_, pump(pair, Cut::to_server), asio::detached);
      asio::co_spawn(context_, pump(pair, Cut::to_client), asio::detached);
    }
  }

  asio::awaitable<void> pump(std::shared_ptr<Pair> pair, Cut way) {
    tcp::socket& from = way == Cut::to_server ? pair->client : pair->server;
    tcp::socket& to = way == Cut::to_server ? pair->server : pair->client;
    asio::steady_timer pause(context_);
    std::vector<std::byte> bytes(packet_bytes_);
    for (bool delivering = true;;) {
      const auto [ended, size] = co_await from.async_read_some(asio::buffer(bytes), result);
      if (bytes_per_second_) {
        pause.expires_after(std::chrono::microseconds(size * 1'000'000 / *bytes_per_second_));
        co_await pause.async_wait(asio::use_awaitable);
      }
      while (cut_ == way || cut_ == Cut::both_ways) {
        pause.expires_after(std::chrono::milliseconds(5));
        co_await pause.async_wait(asio::use_awaitable);
      }
      if (ended) co_return pair->close();
      if (!delivering) continue;  // Only the other pump may tell `from` that `to` has gone.
      const auto [error, sent] = co_await asio::async_write(to, asio::buffer(bytes, size), result);
      delivering = !error;
    }
  }

  asio::io_context context_{1};
  tcp::acceptor acceptor_{context_, loopback(0)};
  std::uint16_t port_ = acceptor_.local_endpoint().port();
  tcp::endpoint server_;
  std::optional<std::size_t> bytes_per_second_;
  std::size_t packet_bytes_;
  std::atomic<Cut> cut_ = Cut::none;
  std::vector<std::weak_ptr<Pair>> pairs_;
  std::jthread thread_;
};

Relay::Relay(std::uint16_t server_port, std::optional<std::size_t> bytes_per_second,
             std::size_t packet_bytes)
    : pumps_(std::make_unique<Pumps>(server_port, bytes_per_second, packet_bytes)) {}
Relay::~Relay() = default;

std::string Relay::divert(const std::string& url) const {
  net::Url diverted = net::Url::parse(url);
  diverted.address.port = pumps_->port();
  return diverted.to_string();
}

void Relay::cut(Cut cut) { pumps_->cut(cut); }
void Relay::sever() { pumps_->sever(); }

}  // namespace strake::faults
