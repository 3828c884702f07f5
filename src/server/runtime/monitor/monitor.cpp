#include "runtime/monitor/monitor.hpp"

#include <deque>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <nlohmann/json.hpp>

#include "net/threads.hpp"
#include "runtime/listener/listener.hpp"
#include "runtime/monitor/metrics.hpp"

namespace strake::server {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using namespace std::chrono_literals;
using asio::use_awaitable;
using asio::ip::tcp;
using Request = http::request<http::empty_body>;

constexpr std::size_t most_connections = 16;
constexpr auto time_for_a_request = 5s;

// Problems quote whatever users have named. All from the first quote to the last goes, so that no
// quote in a name or a path can bring a name out.
std::string without_names(std::string problem) {
  const auto first = problem.find('"');
  if (first == std::string::npos) return problem;
  return problem.replace(first, problem.rfind('"') + 1 - first, "(see `strake status`)");
}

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
  for (const auto& problem : status.at("problems")) problems += without_names(problem) + '\n';
  if (problems.empty()) return {http::status::ok, "ok\n"};
  return {http::status::service_unavailable, problems};
}

asio::awaitable<void> converse(std::shared_ptr<boost::beast::tcp_stream> owner,
                               const Monitor::Source& source) {
  boost::beast::tcp_stream& stream = *owner;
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

// Whoever has dawdled longest makes room, so silent connections cannot block the others.
asio::awaitable<void> attend(tcp::acceptor& acceptor, const Monitor::Source& source) {
  std::deque<std::weak_ptr<boost::beast::tcp_stream>> streams;
  for (asio::steady_timer pause(acceptor.get_executor());;) {
    const auto stream = std::make_shared<boost::beast::tcp_stream>(acceptor.get_executor());
    boost::system::error_code error;
    co_await acceptor.async_accept(stream->socket(), asio::redirect_error(use_awaitable, error));
    std::erase_if(streams, [](const auto& known) { return known.expired(); });
    if (!error) {
      streams.push_back(stream);
      asio::co_spawn(acceptor.get_executor(), converse(stream, source), asio::detached);
    }
    if (streams.size() > most_connections) {
      streams.front().lock()->close();
      streams.pop_front();
    }
    // A burst of good requests is answered meanwhile. An error is a lack of files.
    if (!error && streams.size() < most_connections) continue;
    pause.expires_after(error ? 100ms : 5ms);
    co_await pause.async_wait(use_awaitable);
  }
}

}  // namespace

Monitor::Monitor(const net::Address& address, Source source)
    : source_(std::move(source)),
      acceptor_(listen_on(context_, address, "--metrics")),
      address_{acceptor_.local_endpoint().address().to_string(),
               acceptor_.local_endpoint().port()} {
  asio::co_spawn(context_, attend(acceptor_, source_), asio::detached);
  thread_ = net::start_thread("strake-monitor", [this] { context_.run(); });
}

}  // namespace strake::server
