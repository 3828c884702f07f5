#include "runtime/door.hpp"

#include <fmt/core.h>
#include <boost/asio/post.hpp>

#include "runtime/complaints.hpp"
#include "runtime/errors.hpp"

namespace strake::server {
namespace {

namespace asio = net::asio;
using namespace std::chrono_literals;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration time_to_say_hello = 10s;
constexpr std::size_t most_strangers = 4096;
constexpr auto patrol_interval = 100ms;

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

std::size_t most_admitted(std::size_t capacity) {
  return capacity - std::min(std::max<std::size_t>(capacity / 16, 16), capacity / 2);
}

Door::Door(asio::io_context& context, tcp::acceptor acceptor, const Folder& folder, Roster& roster,
           std::size_t capacity, Workers& workers, Listener listener)
    : context_(context),
      acceptor_(std::move(acceptor)),
      patrol_timer_(context),
      tls_(net::TlsContext::server(folder.keys().tls)),
      roster_(roster),
      capacity_(capacity),
      workers_(workers),
      listener_(std::move(listener)) {
  patrol();
}

// NOLINTNEXTLINE(bugprone-exception-escape): failing here is a crash, which recovery handles.
Door::~Door() {
  for (const auto& [number, arrival] : strangers_) arrival.stranger->turn_away(std::nullopt);
}

void Door::accept() {
  accepting_ = true;
  acceptor_.async_accept(context_.get_executor(), [this](error_code error, net::Socket socket) {
    if (error) {  // Out of files or memory. The next patrol tries again.
      complain("a new client", error.message());
      accepting_ = false;
      return;
    }
    greet(std::move(socket));
    accept();
  });
}

void Door::greet(net::Socket socket) {
  // Whoever has dawdled longest makes room, so silent connections cannot block the door.
  if (strangers_.size() >= most_strangers || connections() >= capacity_) {
    turn_away_oldest("others needed its place before it had finished its handshake");
  }
  core::Peer peer{.address = address_of(socket)};
  auto channel = std::make_shared<net::Channel>(tls_, std::move(socket));
  const int descriptor = channel->withdraw();
  const std::uint64_t number = ++arrivals_;
  const auto stranger = std::make_shared<Stranger>(
      Guest{std::move(channel), seats_, std::move(peer)},
      [this, number] { asio::post(context_, [this, number] { admit(number); }); });
  try {
    workers_.add(stranger, descriptor);
    strangers_[number] = {stranger, LeaseClock::now() + time_to_say_hello};
  } catch (const std::system_error& error) {
    stranger->turn_away(error.what());
  }
}

void Door::admit(std::uint64_t number) {
  const auto arrival = strangers_.extract(number);
  auto greeting = arrival ? arrival.mapped().stranger->take_greeting() : std::nullopt;
  if (!greeting) return;
  auto& [guest, hello] = *greeting;
  end_revoked_sessions();
  const auto role = roster_.verify(hello.account, hello.secret);
  if (!role) {
    if (const auto excuse = listener_.excuse ? listener_.excuse() : std::nullopt) {
      return refuse(guest, *excuse);
    }
    return refuse(guest, {protocol::Cause::denied,
                          "the account is unknown or revoked, or its secret is wrong; ask the "
                          "administrator for a new URL"});
  }
  hello.secret.clear();
  guest.peer.account = hello.account;
  guest.peer.role = *role;
  listener_.admit(std::move(guest), std::move(hello));
}

void Door::turn_away_oldest(std::string_view reason) {
  if (strangers_.empty()) return;
  strangers_.begin()->second.stranger->turn_away(reason);
  strangers_.erase(strangers_.begin());
}

void Door::patrol() {
  const Time now = LeaseClock::now();
  while (!strangers_.empty() && strangers_.begin()->second.deadline <= now) {
    turn_away_oldest("it did not finish its handshake in time");
  }
  end_revoked_sessions();
  if (!accepting_) accept();
  patrol_timer_.expires_after(patrol_interval);
  patrol_timer_.async_wait([this](error_code /*error*/) { patrol(); });
}

void Door::end_revoked_sessions() {
  for (const std::string& account : roster_.refresh()) listener_.on_revoked(account);
}

}  // namespace strake::server
