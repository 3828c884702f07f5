#include "link/dial.hpp"

#include <strake/errors.hpp>

#include "link/dialer.hpp"
#include "link/line.hpp"
#include "net/crypto.hpp"
#include "net/openssl_use.hpp"

namespace strake::net {
namespace {

// Waits are measured on a clock that stops during suspend, so a long one would end late.
constexpr Duration longest_wait = std::chrono::seconds(1);

// The real world's Link: a line to each address. Lines outlive it until the reactor has let go.
//
// The *main* line is that of the oldest attempt under way, which is the session's if there is one.
// Only it ticks, and only it is read by a thread that waits.
class TlsLink final : public client::Link {
 public:
  explicit TlsLink(const Url& url)
      : reactor_(next_reactor()),
        server_key_(url.server_key),
        first_address_(url.address.to_string()) {}
  TlsLink(const TlsLink&) = delete;
  TlsLink& operator=(const TlsLink&) = delete;
  ~TlsLink() override { stop(); }

  void start(Listener& listener) override {
    listener_ = &listener;
    main_ = add_route(first_address_).line;
    main_->start();  // Last, since its first tick may come at once.
  }
  void stop() override {
    for (const Route& route : routes_) route.line->stop();
  }
  void connect(Attempt attempt, const std::string& address) override {
    Route& route = address.empty() ? routes_.front() : route_to(address);
    route.attempt = attempt;
    choose_main();
    route.line->connect(attempt);
  }
  void send(Attempt attempt, Buffer frame) override {
    const auto route = std::ranges::find(routes_, attempt, &Route::attempt);
    if (route != routes_.end()) route->line->send(std::move(frame));
  }
  void disconnect(Attempt attempt) override {
    const auto route = std::ranges::find(routes_, attempt, &Route::attempt);
    if (route == routes_.end()) return;
    route->attempt = no_attempt;
    route->line->disconnect();
    choose_main();
  }
  void rest_until(Time time) override { main_->rest_until(time); }

  Time now() override { return LeaseClock::now(); }
  std::uint64_t random() override { return random_number(); }

  void wait(std::unique_lock<std::mutex>& lock, Time deadline, Wakeup& wakeup) override {
    const Duration span = std::min(deadline - now(), longest_wait);
    if (!main_->attend(lock, span)) wakeup.wait_for(lock, span);
  }
  void wake(Wakeup& wakeup) override { wakeup.notify_one(); }

 private:
  static constexpr Attempt no_attempt = std::numeric_limits<Attempt>::max();

  struct Route {
    std::string address;
    std::shared_ptr<Line> line;
    Attempt attempt = no_attempt;
  };

  Route& route_to(const std::string& address) {
    const auto known = std::ranges::find(routes_, address, &Route::address);
    if (known != routes_.end()) return *known;
    Route& route = add_route(address);
    route.line->rest_until(never);
    route.line->start();
    return route;
  }

  Route& add_route(const std::string& address) {
    auto line = std::make_shared<Line>(reactor_, Address::parse(address), server_key_, *listener_);
    return routes_.emplace_back(Route{address, std::move(line)});
  }

  void choose_main() {
    const auto& oldest = std::ranges::min_element(routes_, {}, &Route::attempt)->line;
    if (oldest == main_) return;
    std::exchange(main_, oldest)->rest_until(never);
    main_->rest_until(Time::min());
  }

  Reactor& reactor_;
  const std::string server_key_;
  const std::string first_address_;
  Listener* listener_ = nullptr;
  std::shared_ptr<Line> main_;
  std::vector<Route> routes_;  // None is removed, since a thread may be waiting in its line.
};

}  // namespace

Dialed dial(std::string_view url) {
  const Url parsed = Url::parse(url);
  std::ignore = OpenSslUse();  // To fail now, and not after the timeout.
  try {
    Dialed dialed{
        parsed.account, parsed.secret, std::make_unique<TlsLink>(parsed), {}, parsed.cluster};
    for (const Address& address : parsed.addresses())
      dialed.addresses.push_back(address.to_string());
    return dialed;
  } catch (const Error&) {
    throw;
  } catch (const std::exception& error) {
    throw Unavailable(failure_of(parsed.address, error).message);
  }
}

}  // namespace strake::net
