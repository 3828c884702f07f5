#include "link/dial.hpp"

#include <condition_variable>

#include <strake/errors.hpp>

#include "link/dialer.hpp"
#include "link/line.hpp"
#include "net/crypto.hpp"
#include "net/openssl_use.hpp"

namespace strake::net {
namespace {

// Waits are measured on a clock that stops during suspend, so a long one would end late.
constexpr Duration longest_wait = std::chrono::seconds(1);

// The real world's Link. The line outlives it until the reactor has let go.
class TlsLink final : public client::Link {
 public:
  explicit TlsLink(const Url& url)
      : line_(std::make_shared<Line>(next_reactor(), url.server_key)), addresses_(url.addresses) {}
  TlsLink(const TlsLink&) = delete;
  TlsLink& operator=(const TlsLink&) = delete;
  // NOLINTNEXTLINE(bugprone-exception-escape): a line that cannot be stopped must end the process.
  ~TlsLink() override { line_->stop(); }

  void start(Listener& listener) override { line_->start(listener); }
  void stop() override { line_->stop(); }
  std::vector<std::string> addresses() override {
    std::vector<std::string> texts;
    for (const Address& address : addresses_) texts.push_back(address.to_string());
    return texts;
  }
  void dial(Attempt attempt, const std::string& address) override { line_->dial(attempt, address); }
  void transmit(Attempt attempt, Buffer frame) override { line_->send(attempt, std::move(frame)); }
  void hang_up(Attempt attempt) override { line_->hang_up(attempt); }
  void rest_until(Time time) override { line_->rest_until(time); }

  Time now() override { return LeaseClock::now(); }
  std::uint64_t random() override { return random_number(); }

  void wait(std::unique_lock<std::mutex>& lock, Time deadline) override {
    const Duration span = std::min(deadline - now(), longest_wait);
    if (!line_->attend(lock, span)) woken_.wait_for(lock, span);
  }
  void wake() override { woken_.notify_all(); }

 private:
  std::shared_ptr<Line> line_;
  Addresses addresses_;
  std::condition_variable woken_;
};

}  // namespace

Dialed dial(std::string_view url) {
  const Url parsed = Url::parse(url);
  std::ignore = OpenSslUse();  // To fail now, and not after the timeout.
  try {
    return {parsed.account, parsed.secret, std::make_unique<TlsLink>(parsed)};
  } catch (const Error&) {
    throw;
  } catch (const std::exception& error) {
    failure_of(parsed.addresses.front(), error).raise();
  }
}

}  // namespace strake::net
