#include "runtime/monitor/monitor.hpp"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <nlohmann/json.hpp>

#include "net/threads.hpp"
#include "runtime/door.hpp"
#include "runtime/monitor/metrics.hpp"

namespace strake::server {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using namespace std::chrono_literals;
using asio::use_awaitable;
using asio::ip::tcp;
using Request = http::request<http::empty_body>;

constexpr int most_connections = 16;
constexpr auto time_for_a_request = 5s;

std::pair<http::status, std::string> answer(const Request& request, const Monitor::Source& source) {
  const auto path = request.target().substr(0, request.target().find('?'));
  if (path != "/metrics" && path != "/health") {
    return {http::status::not_found, "try /metrics or /health\n"};
  }
  const auto json = source();
  if (!json) return {http::status::service_unavailable, "the server is not answering\n"};
  const auto status = nlohmann::json::parse(*json);
  if (path == "/metrics") return {http::status::ok, prometheus_text(status)};

  std::string problems;
  for (const auto& problem : status.at("problems")) problems += problem.get<std::string>() + '\n';
  if (problems.empty()) return {http::status::ok, "ok\n"};
  return {http::status::service_unavailable, problems};
}

asio::awaitable<void> converse(boost::beast::tcp_stream stream, const Monitor::Source& source) {
  boost::beast::flat_buffer buffer;
  Request request;
  stream.expires_after(time_for_a_request);
  co_await http::async_read(stream, buffer, request, use_awaitable);

  auto [code, text] = answer(request, source);
  http::response<http::string_body> response(code, request.version(), std::move(text));
  response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
  response.keep_alive(false);
  response.prepare_payload();
  if (request.method() == http::verb::head) response.body().clear();
  stream.expires_after(time_for_a_request);
  co_await http::async_write(stream, response, use_awaitable);
}

// Takes one connection at a time.
asio::awaitable<void> attend(tcp::acceptor& acceptor, const Monitor::Source& source) {
  for (asio::steady_timer pause(acceptor.get_executor());;) {
    try {
      tcp::socket socket = co_await acceptor.async_accept(use_awaitable);
      co_await converse(boost::beast::tcp_stream(std::move(socket)), source);
      continue;
    } catch (const std::exception&) {
      pause.expires_after(100ms);  // A bad request, or no more files.
    }
    co_await pause.async_wait(use_awaitable);
  }
}

}  // namespace

Monitor::Monitor(const net::Address& address, Source source)
    : source_(std::move(source)),
      acceptor_(listen_on(context_, address, "--metrics")),
      address_{acceptor_.local_endpoint().address().to_string(),
               acceptor_.local_endpoint().port()} {
  for (int i = 0; i < most_connections; ++i) {
    asio::co_spawn(context_, attend(acceptor_, source_), asio::detached);
  }
  thread_ = net::start_thread("strake-monitor", [this] { context_.run(); });
}

}  // namespace strake::server
