#include "cli/server_call.hpp"

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/host_name.hpp>

#include "base/codec.hpp"
#include "net/channel.hpp"

namespace strake::cli {
namespace {

namespace asio = net::asio;
using asio::ip::tcp;

constexpr std::size_t reply_limit = 64 << 10;

// A server that listens everywhere announces its machine's name, which may not resolve.
std::vector<tcp::endpoint> endpoints_of(const net::Address& address, asio::io_context& context) {
  if (address.host == asio::ip::host_name()) {
    return {{asio::ip::address_v4::loopback(), address.port},
            {asio::ip::address_v6::loopback(), address.port}};
  }
  const auto found = tcp::resolver(context).resolve(address.host, std::to_string(address.port),
                                                    tcp::resolver::numeric_service);
  return {found.begin(), found.end()};
}

class Call {
 public:
  explicit Call(Time deadline) : deadline_(deadline) {}

  void connect(const net::Address& address, const std::string& server_key) {
    net::Socket socket(context_);
    asio::async_connect(socket, endpoints_of(address, context_),
                        [](boost::system::error_code error, const tcp::endpoint& /*reached*/) {
                          if (error) throw boost::system::system_error(error);
                        });
    wait();
    channel_.emplace(tls_, std::move(socket));
    while (!channel_->handshake()) wait_to_read();
    if (channel_->server_key() != server_key) throw net::Disconnected("its key differs");
  }

  [[nodiscard]] CommandReply exchange(const CommandHello& hello) {
    channel_->queue(encode(hello));
    channel_->flush();  // It is far smaller than the socket's buffer.
    for (;; wait_to_read()) {
      if (const auto frame = channel_->receive(reply_limit)) {
        return decode<CommandReply>(frame->bytes());
      }
    }
  }

 private:
  void wait_to_read() {
    channel_->when_readable([] {});
    wait();
  }

  void wait() {
    context_.restart();
    context_.run_for(deadline_ - LeaseClock::now());
    if (!context_.stopped()) throw net::Disconnected("it may be recovering, or frozen");
  }

  const Time deadline_;
  asio::io_context context_{1};
  net::TlsContext tls_ = net::TlsContext::client();
  std::optional<net::Channel> channel_;
};

}  // namespace

CommandReply call_server(const net::Address& address, const Keys& keys,
                         const AccountRequest& request, Time deadline) {
  bool sent = false;
  try {
    Call call(deadline);
    call.connect(address, net::public_key_of(keys.tls));
    sent = true;
    return call.exchange({.secret = command_secret(keys), .request = request});
  } catch (const net::Disconnected& error) {
    throw NoAnswer(error.what(), sent);
  } catch (const boost::system::system_error& error) {
    throw NoAnswer(error.code().message(), sent);
  }
}

}  // namespace strake::cli
