#include "etcd/gateway.hpp"

#include <condition_variable>
#include <map>
#include <utility>

#include <fmt/core.h>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <strake/errors.hpp>

#include "base/codec.hpp"
#include "base/mutex.hpp"
#include "etcd/certificates.hpp"
#include "net/call.hpp"
#include "net/threads.hpp"

namespace strake::etcd {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using namespace std::chrono_literals;
using asio::use_awaitable;
using asio::ip::tcp;
using Stream = asio::ssl::stream<boost::beast::tcp_stream>;

constexpr auto time_for_a_reply = 5s;
constexpr auto retry_interval = 50ms;
// Each unanswered copy of a request puts off the next by this much. Every copy takes a handshake,
// so on a busy machine retries would otherwise keep etcd from ever answering.
constexpr Duration pause_for_each_copy = 20ms;
constexpr std::size_t most_idle_streams = 8;  // To one member.
constexpr auto longest_wait_for_stream = 2 * retry_interval;

}  // namespace

// All but its constructor and destructor run on its thread.
class Gateway::Client {
 public:
  Client(std::string_view secret, std::vector<net::Address> first_members)
      : members(std::move(first_members)) {
    const Certificates certificates = certify(secret, {"localhost"});
    tls_.use_certificate_chain(asio::buffer(certificates.own));
    tls_.use_private_key(asio::buffer(certificates.key), asio::ssl::context::pem);
    // Only this cluster's members have its authority's signature, so names need no check.
    tls_.add_certificate_authority(asio::buffer(certificates.authority));
    tls_.set_verify_mode(asio::ssl::verify_peer);
    thread_ = net::start_thread("strake-etcd", [this] {
      const auto stay = asio::make_work_guard(context_);
      context_.run();
    });
  }
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client() { context_.stop(); }

  [[nodiscard]] asio::io_context& context() { return context_; }

  asio::awaitable<void> ask(net::Address member, Request request, OnReply on_reply) {
    const auto asked =
        copies_.try_emplace(member.to_string() + request.path + request.body.dump()).first;
    Copies& copies = asked->second;
    if (LeaseClock::now() < copies.last_sent + copies.unanswered * pause_for_each_copy) co_return;
    copies = {copies.unanswered + 1, LeaseClock::now()};

    Json reply;
    std::string failure;
    try {
      reply = co_await exchange(member, request);
    } catch (const boost::system::system_error& error) {
      // A timeout says nothing of the other streams, but a member that has ended took them all.
      if (error.code() != boost::beast::error::timeout) pools_[member.to_string()].idle.clear();
      failure = error.code().message();
    } catch (const std::exception& error) {
      failure = error.what();
    }
    if (--copies.unanswered == 0) copies_.erase(asked);
    if (failure.empty()) {
      on_reply(&reply, failure);
    } else {
      on_reply(nullptr, fmt::format("{}: {}", member.to_string(), failure));
    }
  }

  const std::vector<net::Address> members;

 private:
  struct Copies {
    int unanswered = 0;
    Time last_sent;
  };
  struct Pool {
    std::vector<std::unique_ptr<Stream>> idle;
    std::weak_ptr<void> connecting;  // Lives while a stream is being made.
  };

  asio::awaitable<Json> exchange(const net::Address& member, const Request& request) {
    const std::string name = member.to_string();
    Pool& pool = pools_[name];
    std::unique_ptr<Stream> stream = co_await take_stream(pool, member);

    http::request<http::string_body> asking(http::verb::post, request.path, 11,
                                            request.body.dump());
    asking.set(http::field::host, name);
    asking.prepare_payload();
    stream->next_layer().expires_after(time_for_a_reply);
    co_await http::async_write(*stream, asking, use_awaitable);
    boost::beast::flat_buffer buffer;
    http::response<http::string_body> answer;
    co_await http::async_read(*stream, buffer, answer, use_awaitable);

    if (answer.keep_alive() && pool.idle.size() < most_idle_streams) {
      pool.idle.push_back(std::move(stream));
    }
    Json reply = Json::parse(answer.body());
    if (answer.result() != http::status::ok) throw Error(reply.value("message", "it failed"));
    co_return reply;
  }

  // One handshake at a time. On a busy machine retries would otherwise begin them faster than they
  // finish, until none did.
  asio::awaitable<std::unique_ptr<Stream>> take_stream(Pool& pool, const net::Address& member) {
    const Time deadline = LeaseClock::now() + longest_wait_for_stream;
    for (asio::steady_timer pause(context_); pool.idle.empty() && !pool.connecting.expired();) {
      if (LeaseClock::now() > deadline) throw Error("it is slow to connect");
      pause.expires_after(5ms);
      co_await pause.async_wait(use_awaitable);
    }
    if (pool.idle.empty()) {
      const auto turn = std::make_shared<char>();
      pool.connecting = turn;
      co_return co_await connect(member);
    }
    std::unique_ptr<Stream> stream = std::move(pool.idle.back());
    pool.idle.pop_back();
    co_return stream;
  }

  asio::awaitable<std::unique_ptr<Stream>> connect(const net::Address& member) {
    tcp::socket socket = co_await net::call(context_, member, time_for_a_reply);
    auto stream = std::make_unique<Stream>(std::move(socket), tls_);
    stream->next_layer().expires_after(time_for_a_reply);
    stream->next_layer().socket().set_option(tcp::no_delay(true));
    co_await stream->async_handshake(Stream::client, use_awaitable);
    co_return stream;
  }

  asio::ssl::context tls_{asio::ssl::context::tls_client};
  asio::io_context context_{1};
  std::map<std::string, Pool> pools_;
  std::map<std::string, Copies> copies_;
  std::jthread thread_;
};

Gateway::Gateway(std::string_view secret, std::vector<net::Address> members)
    : client_(std::make_unique<Client>(secret, std::move(members))) {}

Gateway::~Gateway() = default;

void Gateway::post(const Request& request, OnReply on_reply) {
  asio::post(client_->context(), [client = client_.get(), request, on_reply = std::move(on_reply)] {
    for (const net::Address& member : client->members) {
      asio::co_spawn(client->context(), client->ask(member, request, on_reply), asio::detached);
    }
  });
}

Json Gateway::call(const Request& request, Duration patience, const std::stop_token& stop) {
  struct Replies {
    Mutex mutex;
    std::condition_variable arrived;
    std::optional<Json> first STRAKE_GUARDED_BY(mutex);
    std::string last_failure STRAKE_GUARDED_BY(mutex) = "it does not answer";
  };
  const auto replies = std::make_shared<Replies>();
  const Time deadline = LeaseClock::now() + patience;
  MutexLock lock(replies->mutex);
  do {
    post(request, [replies](const Json* reply, const std::string& failure) {
      const MutexLock replying(replies->mutex);
      if (reply == nullptr) replies->last_failure = failure;
      if (reply != nullptr && !replies->first) replies->first = *reply;
      replies->arrived.notify_one();
    });
    if (replies->arrived.wait_for(lock, retry_interval, [&]() STRAKE_REQUIRES(replies->mutex) {
          return replies->first.has_value();
        })) {
      return *replies->first;
    }
  } while (LeaseClock::now() < deadline && !stop.stop_requested());
  throw Unavailable(replies->last_failure);
}

std::string to_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()),
                              static_cast<int>(bytes.size())));
  return text;
}

std::string from_base64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                   reinterpret_cast<const unsigned char*>(text.data()),
                                   static_cast<int>(text.size()));
  const int padding = text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0;
  if (size < padding) throw Malformed("it is not base64");
  bytes.resize(size - padding);
  return bytes;
}

}  // namespace strake::etcd
