#include "link/dialer.hpp"

#include <fmt/core.h>

namespace strake::net {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using boost::system::error_code;
using protocol::Cause;

constexpr auto time_between_tries = 100ms;
// Starting afresh finds a restarted server sooner than TCP's ever longer pauses would.
constexpr auto time_to_reach = 3s;
constexpr auto time_to_shake_hands = 20s;

// Takes turns between IPv6 and IPv4, since it is often a whole family that does not work.
std::deque<tcp::endpoint> interleaved(const std::vector<tcp::endpoint>& endpoints) {
  std::array<std::vector<tcp::endpoint>, 2> families;
  for (const tcp::endpoint& endpoint : endpoints) {
    families[endpoint.protocol() == endpoints.front().protocol() ? 0 : 1].push_back(endpoint);
  }
  std::deque<tcp::endpoint> order;
  for (std::size_t turn = 0; order.size() < endpoints.size(); ++turn) {
    for (const auto& family : families) {
      if (turn < family.size()) order.push_back(family[turn]);
    }
  }
  return order;
}

}  // namespace

protocol::Failure no_connection(const Address& address, std::string_view reason) {
  return {Cause::unavailable,
          fmt::format(
              "no connection to the server at {} ({}); check that `strake serve` is running there",
              address.to_string(), reason)};
}

protocol::Failure failure_of(const Address& address, const std::exception& error) {
  std::error_code code;
  if (const auto* ours = dynamic_cast<const std::system_error*>(&error)) code = ours->code();
  if (const auto* asios = dynamic_cast<const boost::system::system_error*>(&error)) {
    code = asios->code();
  }
  const auto lack = [&](std::string_view what, std::string_view remedy) {
    return protocol::Failure{
        Cause::limit_exceeded,
        fmt::format("no connection, since this process can have no more {}; {}", what, remedy)};
  };
  if (code == std::errc::too_many_files_open || code == std::errc::too_many_files_open_in_system) {
    return lack("open files", "close some, or raise `ulimit -n`");
  }
  if (code == std::errc::resource_unavailable_try_again) {
    return lack("threads", "end some, or raise `ulimit -u`");
  }
  if (code == std::errc::not_enough_memory || code == std::errc::no_buffer_space ||
      dynamic_cast<const std::bad_alloc*>(&error) != nullptr) {
    return lack("memory", "free some");
  }
  return no_connection(address, code ? code.message() : error.what());
}

template <class... Results, class Step>
auto Dialer::then(Step step) {
  return [self = shared_from_this(), step](const Results&... results) {
    if (!self->outcomes_) return;
    try {
      std::invoke(step, *self, results...);
    } catch (const Disconnected& error) {
      self->fail(
          no_connection(self->address_, fmt::format("the TLS handshake failed: {}", error.what())));
    } catch (const std::exception& error) {
      self->fail(failure_of(self->address_, error));
    }
  };
}

Dialer::Dialer(Reactor& reactor, Address address, std::string server_key, Outcomes outcomes)
    : reactor_(reactor),
      address_(std::move(address)),
      server_key_(std::move(server_key)),
      outcomes_(std::move(outcomes)),
      timer_(reactor.context) {}

void Dialer::start(const Lookups::Endpoints& endpoints) {
  untried_ = interleaved(endpoints);
  then (&Dialer::try_next_address)();
}

void Dialer::try_next_address() {
  const auto socket = trying_.emplace(trying_.end(), reactor_.context);
  socket->async_connect(untried_.front(),
                        then<error_code>([socket](Dialer& self, error_code error) {
                          if (!self.channel_) self.finish_try(socket, error);
                        }));
  untried_.pop_front();
  if (untried_.empty()) return give_up_after(time_to_reach);
  timer_.expires_after(time_between_tries);
  timer_.async_wait(then<error_code>([](Dialer& self, error_code cancelled) {
    if (!cancelled && !self.untried_.empty()) self.try_next_address();
  }));
}

void Dialer::finish_try(std::list<Socket>::iterator socket, error_code error) {
  if (error) {
    trying_.erase(socket);
    if (!untried_.empty()) return try_next_address();
    if (trying_.empty()) throw boost::system::system_error(error);
    return;
  }
  channel_ = std::make_unique<Channel>(reactor_.tls, std::move(*socket));
  trying_.clear();
  untried_.clear();
  // Asio goes on watching for room to write until the socket is registered afresh.
  channel_->move_to(reactor_.context);
  // A recovering server leaves it waiting, with nothing to resend. If that server loses power
  // again, only a probe finds out.
  channel_->probe_silence(true);
  give_up_after(time_to_shake_hands);
  shake_hands();
}

void Dialer::shake_hands() {
  if (!channel_->handshake()) return channel_->when_readable(then(&Dialer::shake_hands));
  if (channel_->server_key() != server_key_) {
    return fail({Cause::denied,
                 fmt::format("the server at {} is not the one that the URL names: its key differs; "
                             "check the address, or get a new URL from `strake url DIR`",
                             address_.to_string())});
  }
  channel_->probe_silence(false);
  auto channel = std::move(channel_);
  const auto outcomes = std::exchange(outcomes_, std::nullopt);
  cancel();
  if (outcomes) outcomes->connected(std::move(channel));
}

void Dialer::give_up_after(Duration span) {
  timer_.expires_after(span);
  timer_.async_wait(then<error_code>([](Dialer& self, error_code /*cancelled*/) {
    if (self.timer_.expiry() > asio::steady_timer::clock_type::now()) return;  // It has been moved.
    self.fail(no_connection(self.address_, "it does not answer"));
  }));
}

void Dialer::fail(const protocol::Failure& why) {
  const auto outcomes = std::exchange(outcomes_, std::nullopt);
  cancel();
  if (outcomes) outcomes->failed(why);
}

void Dialer::cancel() {
  outcomes_.reset();
  timer_.cancel();
  trying_.clear();
  channel_.reset();
}

}  // namespace strake::net
