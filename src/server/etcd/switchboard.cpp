#include "etcd/switchboard.hpp"

#include <fmt/core.h>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "net/threads.hpp"

namespace strake::etcd {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using namespace asio::experimental::awaitable_operators;
using namespace std::chrono_literals;
using asio::use_awaitable;

// Voters send heartbeats far more often than this, so such a line is spare or broken.
constexpr Duration longest_silence = 10s;
constexpr Duration time_to_connect = 1s;

asio::awaitable<void> pass(Duration span) {
  asio::steady_timer timer(co_await asio::this_coro::executor, span);
  co_await timer.async_wait(use_awaitable);
}

asio::awaitable<void> relay(net::Socket& from, net::Socket& to, bool& heard) {
  std::array<char, 4096> bytes{};
  boost::system::error_code ended;
  auto quietly = asio::redirect_error(use_awaitable, ended);
  while (!ended) {
    const std::size_t size = co_await from.async_read_some(asio::buffer(bytes), quietly);
    heard = true;
    if (!ended) co_await async_write(to, asio::buffer(bytes, size), quietly);
  }
}

asio::awaitable<void> await_silence(bool& heard) {
  while (std::exchange(heard, false)) co_await pass(longest_silence);
}

}  // namespace

Switchboard::Switchboard(FindVoter find_voter)
    : find_voter_(std::move(find_voter)),
      acceptor_(context_, {asio::ip::address_v4::loopback(), 0}),
      environment_{
          fmt::format("HTTPS_PROXY=http://127.0.0.1:{}", acceptor_.local_endpoint().port()),
          "NO_PROXY=0.0.0.0/0,2000::/3,8000::/1"},
      thread_(net::start_thread("strake-voters", [this] {
        asio::co_spawn(context_, take_calls(), asio::detached);
        context_.run();
      })) {}

asio::awaitable<void> Switchboard::take_calls() {
  for (;;) {
    net::Socket caller(context_);
    boost::system::error_code error;
    co_await acceptor_.async_accept(caller, asio::redirect_error(use_awaitable, error));
    if (error) {  // Out of files or memory.
      co_await pass(100ms);
    } else {
      asio::co_spawn(context_, put_through(std::move(caller)), asio::detached);
    }
  }
}

// Any failure hangs up, and etcd calls again.
asio::awaitable<void> Switchboard::put_through(net::Socket caller) {
  boost::system::error_code error;
  auto quietly = asio::redirect_error(use_awaitable, error);
  boost::beast::flat_buffer buffer;
  http::request<http::empty_body> request;
  co_await (http::async_read(caller, buffer, request, quietly) || pass(longest_silence));
  if (error || request.method() != http::verb::connect) co_return;
  const std::optional<net::Address> address = find_voter_(request.target());
  if (!address) co_return;

  net::Socket voter = co_await net::call(context_, *address, time_to_connect);
  caller.set_option(asio::ip::tcp::no_delay(true));
  voter.set_option(asio::ip::tcp::no_delay(true));
  constexpr std::string_view connected = "HTTP/1.1 200 OK\r\n\r\n";
  co_await async_write(caller, asio::buffer(connected), use_awaitable);
  bool heard = true;
  co_await (relay(caller, voter, heard) || relay(voter, caller, heard) || await_silence(heard));
}

}  // namespace strake::etcd
