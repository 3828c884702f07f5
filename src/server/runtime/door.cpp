#include "runtime/door.hpp"

#include <fmt/core.h>
#include <boost/asio/post.hpp>

#include "base/codec.hpp"
#include "core/core.hpp"
#include "net/crypto.hpp"
#include "runtime/complaints.hpp"
#include "runtime/errors.hpp"

namespace strake::server {
namespace {

namespace asio = net::asio;
using namespace std::chrono_literals;
using asio::ip::tcp;
using boost::system::error_code;
using protocol::Cause;

constexpr std::size_t hello_limit = 1024;
constexpr Duration time_to_say_hello = 10s;
constexpr std::size_t most_strangers = 4096;
// Seats that only strangers may take, so that a full server can say that it is full.
constexpr std::size_t porch = 16;
constexpr auto patrol_interval = 100ms;

// A client is not let in, for a reason that it may be told.
struct Refusal : std::runtime_error {
  Refusal(Cause why, const std::string& message) : std::runtime_error(message), cause(why) {}
  Cause cause;
};

protocol::Hello decode_hello(Bytes frame) {
  const auto version = Decoder(frame).get<std::uint32_t>();
  if (version != protocol::version) {
    throw Refusal(Cause::denied,
                  fmt::format("the client speaks version {} of the protocol and the server version "
                              "{}; {}",
                              version, protocol::version,
                              version < protocol::version
                                  ? "upgrade the client library, and rebuild the program with it"
                                  : "upgrade the server"));
  }
  return decode<protocol::Hello>(frame);
}

void refuse(Guest& guest, Cause cause, const std::string& message) {
  complain(guest.peer.address, message);
  guest.channel->queue(encode(protocol::ServerFrame(protocol::Failure{cause, message})));
  guest.channel->flush();
}

std::string address_of(const net::Socket& socket) {
  error_code gone;
  const auto endpoint = socket.remote_endpoint(gone);
  return net::Address{endpoint.address().to_string(), endpoint.port()}.to_string();
}

}  // namespace

tcp::acceptor listen_on(asio::io_context& context, const net::Address& address, const char* flag) {
  try {
    const auto found = tcp::resolver(context).resolve(address.host, std::to_string(address.port),
                                                      tcp::resolver::numeric_service);
    return {context, found.begin()->endpoint(), /*reuse_addr=*/true};
  } catch (const boost::system::system_error& error) {
    const bool taken = error.code() == asio::error::address_in_use;
    throw CannotListen(fmt::format(
        "cannot listen on {}: {}; choose another address with {} HOST:PORT", address.to_string(),
        taken ? "the port is in use" : error.code().message(), flag));
  }
}

Door::Door(asio::io_context& context, tcp::acceptor acceptor, const Folder& folder,
           std::size_t capacity, ServiceHost& host, Registrar& registrar)
    : context_(context),
      acceptor_(std::move(acceptor)),
      patrol_timer_(context),
      tls_(net::TlsContext::server(folder.keys().tls)),
      command_secret_(command_secret(folder.keys())),
      registrar_(registrar),
      capacity_(capacity),
      host_(host) {
  patrol();
}

void Door::accept() {
  accepting_ = true;
  acceptor_.async_accept(context_.get_executor(), [this](error_code error, net::Socket socket) {
    if (error) {  // Out of files or memory. The next patrol tries again.
      complain("a new client", error.message());
      accepting_ = false;
      return;
    }
    try {
      greet(std::move(socket));
    } catch (const std::exception& failure) {
      complain("a new client", failure.what());
    }
    accept();
  });
}

void Door::greet(net::Socket socket) {
  // Whoever has dawdled longest makes room, so silent connections cannot block the door.
  if (strangers_.size() >= most_strangers || connections() >= capacity_) {
    turn_away_oldest("others needed its place before it had finished its handshake");
  }
  core::Peer peer{.address = address_of(socket)};
  strangers_[++arrivals_] = {
      {std::make_shared<net::Channel>(tls_, std::move(socket)), seats_, std::move(peer)},
      LeaseClock::now() + time_to_say_hello};
  listen_to(arrivals_);
}

void Door::listen_to(std::uint64_t number) {
  const auto found = strangers_.find(number);
  if (found == strangers_.end()) return;
  auto& [guest, deadline, shaken] = found->second;
  try {
    shaken = shaken || guest.channel->handshake();
    const auto frame = shaken ? guest.channel->receive(hello_limit) : std::nullopt;
    if (!frame) {
      guest.channel->when_readable([this, number] { listen_to(number); });
      return;
    }
    if (Decoder(frame->bytes()).get<std::uint32_t>() == CommandHello::current) {
      return take_command(number, frame->bytes());
    }
    admit(guest, frame->bytes());
  } catch (const net::Disconnected& error) {
    complain(guest.peer.address, fmt::format("its connection ended early: {}", error.what()));
  } catch (const Malformed& error) {
    refuse(guest, Cause::misuse,
           fmt::format("the server cannot accept the first message: {}", error.what()));
  } catch (const Misuse& error) {
    refuse(guest, Cause::misuse, error.what());
  } catch (const Refusal& refusal) {
    refuse(guest, refusal.cause, refusal.what());
  }
  strangers_.erase(found);
}

void Door::admit(Guest& guest, Bytes first_frame) {
  protocol::Hello hello = decode_hello(first_frame);
  const std::string account = hello.account;
  const std::string secret = std::exchange(hello.secret, {});
  const auto finding = registrar_.roster().verify(account, secret, [&](Role role) {
    // The core chooses who gets the last seats. Half of the porch is for those that it is judging.
    if (connections() - strangers_.size() + porch / 2 >= capacity_) {
      throw Refusal(Cause::unavailable, core::server_full(true).message);
    }
    guest.peer = {account, role, guest.peer.address};
    host_.admit(std::move(guest), hello, capacity_ - porch);
  });
  if (finding == Roster::Finding::undecided) {
    throw Refusal(Cause::unavailable, "the account is being revoked");
  }
  if (finding == Roster::Finding::denied) {
    throw Refusal(Cause::denied,
                  "the account is unknown or revoked, or its secret is wrong; ask the "
                  "administrator for a new URL");
  }
}

// If it is turned away while it waits, it asks again.
void Door::take_command(std::uint64_t number, Bytes first_frame) {
  auto hello = decode<CommandHello>(first_frame);
  if (!net::same_secret(hello.secret, command_secret_)) {
    throw Refusal(Cause::denied, "the command has another folder's keys than the server's");
  }
  check_request(hello.request);
  // The context outlasts the registrar, and runs nothing once the door has gone.
  registrar_.submit(std::move(hello.request),
                    [this, &context = context_, number](const CommandReply& reply) {
                      asio::post(context, [this, number, frame = encode(reply)] {
                        const auto waiting = strangers_.extract(number);
                        if (!waiting) return;
                        waiting.mapped().guest.channel->queue(frame);
                        waiting.mapped().guest.channel->flush();
                      });
                    });
}

void Door::turn_away_oldest(std::string_view reason) {
  if (strangers_.empty()) return;
  complain(strangers_.begin()->second.guest.peer.address, reason);
  strangers_.erase(strangers_.begin());
}

void Door::patrol() {
  const Time now = LeaseClock::now();
  while (!strangers_.empty() && strangers_.begin()->second.deadline <= now) {
    turn_away_oldest("it did not finish its handshake in time");
  }
  if (!accepting_) accept();
  patrol_timer_.expires_after(patrol_interval);
  patrol_timer_.async_wait([this](error_code /*error*/) { patrol(); });
}

}  // namespace strake::server
