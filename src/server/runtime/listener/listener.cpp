#include "runtime/listener/listener.hpp"

#include <future>

#include <fmt/core.h>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/post.hpp>

#include "base/codec.hpp"
#include "core/core.hpp"
#include "net/crypto.hpp"
#include "net/threads.hpp"
#include "runtime/connections/complaints.hpp"
#include "runtime/listener/errors.hpp"
#include "serving/confirmations.hpp"
#include "tls/server_tls.hpp"

namespace strake::server {
namespace {

namespace asio = net::asio;
using namespace std::chrono_literals;
using asio::ip::tcp;
using boost::system::error_code;
using protocol::Cause;

constexpr Duration time_to_say_hello = 10s;
// Less than a client's patience, so that it hears why nobody serves.
constexpr Duration longest_hold = 3s;
constexpr std::size_t most_pending_clients = 4096;
// The rest of a crowd waits in the kernel's queue. Accepting it would only fill the places of
// pending clients, and turn away those whose handshakes are half done.
constexpr std::size_t most_handshakes_in_pool = 256;
constexpr std::size_t most_handshakers = 8;
// Seats that only pending clients may take, so that a full server can say that it is full.
constexpr std::size_t spare_connections = 16;
constexpr auto patrol_interval = 100ms;

// A client is not let in, for a reason that it may be told.
struct Refusal : std::runtime_error {
  Refusal(Cause why, const std::string& message) : std::runtime_error(message), cause(why) {}
  Cause cause;
};

[[noreturn]] void refuse_version(std::uint32_t version) {
  throw Refusal(Cause::denied,
                fmt::format("the client speaks version {} of the protocol and the server version "
                            "{}; {}",
                            version, protocol::version,
                            version < protocol::version
                                ? "upgrade the client library. If it is linked statically, or "
                                  "older than 0.5.0, rebuild the program"
                                : "upgrade the server"));
}

protocol::Hello decode_hello(Bytes frame) {
  const auto version = Decoder(frame).get<std::uint32_t>();
  if (version != protocol::version) refuse_version(version);
  return decode<protocol::Hello>(frame);
}

void refuse(IncomingClient& incoming_client, Cause cause, const std::string& message) {
  complain(incoming_client.peer.address, message);
  incoming_client.channel->queue(encode(protocol::ServerFrame(protocol::Failure{cause, message})));
  incoming_client.channel->flush();
}

std::string address_of(const net::Socket& socket) {
  error_code gone;
  const auto endpoint = socket.remote_endpoint(gone);
  asio::ip::address host = endpoint.address();
  if (host.is_v6() && host.to_v6().is_v4_mapped()) {
    host = asio::ip::make_address_v4(asio::ip::v4_mapped, host.to_v6());
  }
  return net::Address{host.to_string(), endpoint.port()}.to_string();
}

// `kind` is how a first frame begins.
void refuse_earlier_release(std::uint32_t kind) {
  if (kind == CommandHello::earlier) {
    throw Refusal(Cause::denied, fmt::format("the server is of release {}; use that `strake`",
                                             protocol::Release::own().name));
  }
  if (kind < protocol::version) refuse_version(kind);  // It could not be sent on.
}

}  // namespace

tcp::acceptor listen_on(asio::io_context& context, const net::Address& address, const char* flag) {
  try {
    const auto found = tcp::resolver(context).resolve(address.host, std::to_string(address.port),
                                                      tcp::resolver::numeric_service);
    const tcp::endpoint endpoint = found.begin()->endpoint();
    tcp::acceptor acceptor(context, endpoint.protocol());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    if (endpoint.address().is_v6()) acceptor.set_option(asio::ip::v6_only(false));
    acceptor.bind(endpoint);
    acceptor.listen();
    return acceptor;
  } catch (const boost::system::system_error& error) {
    const bool taken = error.code() == asio::error::address_in_use;
    throw CannotListen(fmt::format(
        "cannot listen on {}: {}; choose another address with {} HOST:PORT", address.to_string(),
        taken ? "the port is in use" : error.code().message(), flag));
  }
}

Listener::Listener(asio::io_context& context, tcp::acceptor acceptor, const Folder& folder,
                   std::size_t capacity, Routing& routing, HangUps hang_ups)
    : context_(context),
      acceptor_(std::move(acceptor)),
      patrol_timer_(context),
      tls_(server_tls(folder.keys().tls)),
      command_secret_(command_secret(folder.keys())),
      capacity_(capacity),
      routing_(routing),
      hang_ups_(hang_ups),
      handshakers_({"strake-door", std::clamp<std::size_t>(net::cpu_share(), 1, most_handshakers),
                    Priority::background}) {
  patrol();
}

void Listener::accept() {
  accepting_ = handshakes_in_pool_ < most_handshakes_in_pool;
  if (!accepting_) return;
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

void Listener::greet(net::Socket socket) {
  // Whoever has dawdled longest makes room, so silent connections cannot block the listener.
  if (pending_clients_.size() >= most_pending_clients || connections() >= capacity_) {
    turn_away_oldest("others needed its place before it had finished its handshake");
  }
  core::Peer peer{.address = address_of(socket)};
  pending_clients_[++arrivals_] = {
      {std::make_shared<net::Channel>(tls_, std::move(socket)), seats_, std::move(peer)},
      LeaseClock::now() + time_to_say_hello};
  listen_to(arrivals_);
}

template <class Step>
void Listener::attend(std::uint64_t number, Step step) {
  const auto found = pending_clients_.find(number);
  if (found == pending_clients_.end()) return;
  IncomingClient& incoming_client = found->second.incoming_client;
  try {
    if (step(found->second)) return;
  } catch (const net::Disconnected& error) {
    if (hang_ups_ == HangUps::logged) {
      complain(incoming_client.peer.address,
               fmt::format("its connection ended early: {}", error.what()));
    }
  } catch (const Malformed& error) {
    refuse(incoming_client, Cause::misuse,
           fmt::format("the server cannot accept the first message: {}", error.what()));
  } catch (const Misuse& error) {
    refuse(incoming_client, Cause::misuse, error.what());
  } catch (const Refusal& refusal) {
    refuse(incoming_client, refusal.cause, refusal.what());
  }
  pending_clients_.erase(found);
}

void Listener::listen_to(std::uint64_t number) {
  attend(number, [&](PendingClient& pending_client) {
    const auto& channel = pending_client.incoming_client.channel;
    if (!pending_client.shaken) {
      shake_hands_elsewhere(number, channel);
      return true;
    }
    const auto frame = channel->receive(protocol::most_hello_bytes);
    if (frame) return receive(number, pending_client, *frame);
    channel->when_readable([this, number] { listen_to(number); });
    return true;
  });
}

// The listener leaves the channel alone until the result is back.
void Listener::shake_hands_elsewhere(std::uint64_t number, std::shared_ptr<net::Channel> channel) {
  ++handshakes_in_pool_;
  handshakers_.post([this, number, channel = std::move(channel)] {
    std::packaged_task<bool()> step([&] { return channel->handshake(); });
    step();
    asio::post(context_, [this, number, shaken = step.get_future().share()] {
      if (--handshakes_in_pool_ == most_handshakes_in_pool / 2 && !accepting_) accept();
      attend(number, [&](PendingClient& pending_client) {
        pending_client.shaken = shaken.get();
        const auto go_on = [this, number] { listen_to(number); };
        pending_client.shaken ? asio::post(context_, go_on)
                              : pending_client.incoming_client.channel->when_readable(go_on);
        return true;
      });
    });
  });
}

bool Listener::receive(std::uint64_t number, PendingClient& pending_client,
                       const Buffer& first_frame) {
  const auto kind = Decoder(first_frame.bytes()).get<std::uint32_t>();
  const bool is_command = kind == CommandHello::current;
  net::Channel& channel = *pending_client.incoming_client.channel;
  if (kind == probe_hello) {
    channel.send(probe_hello);
    return false;
  }
  refuse_earlier_release(kind);
  return routing_.visit([&](const Routing::State& route) {
    const Time now = LeaseClock::now();
    const bool serves = route.host != nullptr && route.host->may_serve();
    if (!pending_client.held) {
      pending_client.arrived = now;
      pending_client.prefers_standby = route.on_reader && kind == protocol::version &&
                                       decode_hello(first_frame.bytes()).prefers_standby;
    }
    const bool is_reader = !serves && pending_client.prefers_standby;
    const bool reads_here = is_reader && is_confirmed(number, pending_client.arrived, route);
    const bool sent_on = !serves && !is_reader && !route.rejection.holder.empty();
    const bool stays =
        !serves && !reads_here && !sent_on && now < pending_client.arrived + longest_hold;
    if (kind == protocol::version && !(stays && pending_client.held)) {
      name_members(pending_client.incoming_client, first_frame, route, serves, sent_on, now);
    }
    pending_client.held = stays ? std::optional(first_frame) : std::nullopt;
    if (stays) return true;
    if (reads_here) {
      admit(pending_client.incoming_client, first_frame.bytes(), route, *route.readers_host,
            *route.readers_accounts);
    } else if (!serves) {
      channel.send(protocol::ServerFrame(route.rejection));
    } else if (is_command) {
      take_command(number, first_frame.bytes(), *route.account_service);
      pending_client.submitted = true;
    } else {
      admit(pending_client.incoming_client, first_frame.bytes(), route, *route.host,
            route.account_service->active_accounts());
    }
    return pending_client.submitted;
  });
}

void Listener::name_members(IncomingClient& incoming_client, const Buffer& hello,
                            const Routing::State& route, bool serves, bool sent_on, Time now) {
  if (!route.members) return;
  incoming_client.channel->send(protocol::ServerFrame(*route.members));
  routing_.strays().on_hello(hello, incoming_client.peer.address, sent_on, now);
  if (!serves && route.on_unserved) route.on_unserved(decode_hello(hello.bytes()));
}

bool Listener::is_confirmed(std::uint64_t number, Time arrived, const Routing::State& route) {
  if (route.readers_host == nullptr) {
    route.on_reader();
    return false;
  }
  serving::Confirmations& confirmations = route.readers_host->confirmations();
  if (confirmations.cover(arrived)) return true;
  confirmations.await(arrived, [this, number] {
    asio::post(context_, [this, number] { attend_if_held(number); });
  });
  return false;
}

void Listener::look_again() {
  asio::post(context_, [this] {
    // Those commands ask whoever is next.
    if (routing_.visit(
            [](const Routing::State& route) { return route.account_service == nullptr; })) {
      std::erase_if(pending_clients_, [](const auto& entry) { return entry.second.submitted; });
    }
    attend_to_held();
  });
}

void Listener::attend_to_held() {
  std::vector<std::uint64_t> held;
  for (const auto& [number, pending_client] : pending_clients_) {
    if (pending_client.held) held.push_back(number);
  }
  for (const std::uint64_t number : held) attend_if_held(number);
}

void Listener::attend_if_held(std::uint64_t number) {
  attend(number, [&](PendingClient& pending_client) {
    return !pending_client.held || receive(number, pending_client, Buffer(*pending_client.held));
  });
}

void Listener::admit(IncomingClient& incoming_client, Bytes first_frame,
                     const Routing::State& route, ServiceHost& host,
                     const ActiveAccounts& accounts) {
  protocol::Hello hello = decode_hello(first_frame);
  incoming_client.seat = routing_.strays().on_admitted(first_frame, incoming_client.peer.address,
                                                       std::move(incoming_client.seat));
  const std::string account = hello.account;
  const std::string secret = std::exchange(hello.secret, {});
  const auto finding = accounts.verify(account, secret, [&](Role role) {
    // The core chooses who gets the last seats. Half of the spare connections is for those that
    // it is judging.
    if (connections() - pending_clients_.size() + spare_connections / 2 >= capacity_) {
      throw Refusal(Cause::unavailable, core::server_full(true).message);
    }
    incoming_client.peer = {account, role, incoming_client.peer.address};
    host.admit(std::move(incoming_client), hello, capacity_ - spare_connections);
  });
  if (finding == ActiveAccounts::Finding::undecided) {
    throw Refusal(Cause::unavailable, "the account is being revoked");
  }
  if (finding == ActiveAccounts::Finding::denied) {
    throw Refusal(Cause::denied,
                  "the account is unknown or revoked, or its secret is wrong; ask the "
                  "administrator for a new URL");
  }
  if (route.on_admitted) route.on_admitted(accounts, account, secret);
}

// If it is turned away while it waits, it asks again.
void Listener::take_command(std::uint64_t number, Bytes first_frame,
                            AccountService& account_service) {
  auto hello = decode<CommandHello>(first_frame);
  if (!net::same_secret(hello.secret, command_secret_)) {
    throw Refusal(Cause::denied, "the command has another folder's keys than the server's");
  }
  check_request(hello.request);
  // The context outlasts the account service, and runs nothing once the listener has gone.
  account_service.submit(std::move(hello.request),
                         [this, &context = context_, number](const CommandReply& reply) {
                           asio::post(context, [this, number, frame = encode(reply)] {
                             const auto waiting = pending_clients_.extract(number);
                             if (!waiting) return;
                             waiting.mapped().incoming_client.channel->queue(frame);
                             waiting.mapped().incoming_client.channel->flush();
                           });
                         });
}

void Listener::turn_away_oldest(std::string_view reason) {
  if (pending_clients_.empty()) return;
  complain(pending_clients_.begin()->second.incoming_client.peer.address, reason);
  pending_clients_.erase(pending_clients_.begin());
}

void Listener::patrol() {
  const Time now = LeaseClock::now();
  while (!pending_clients_.empty() && pending_clients_.begin()->second.deadline <= now) {
    turn_away_oldest("it did not finish its handshake in time");
  }
  attend_to_held();
  if (!accepting_) accept();
  patrol_timer_.expires_after(patrol_interval);
  patrol_timer_.async_wait([this](error_code /*error*/) { patrol(); });
}

}  // namespace strake::server
