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
      : line_(std::make_shared<Line>(next_reactor(), url.address, url.server_key)) {}
  TlsLink(const TlsLink&) = delete;
  TlsLink& operator=(const TlsLink&) = delete;
  ~TlsLink() override { line_->stop(); }

  void start(Listener& listener) override { line_->start(listener); }
  void stop() override { line_->stop(); }
  void connect(Attempt attempt) override { line_->connect(attempt); }
  void send(Buffer frame) override { line_->send(std::move(frame)); }
  void disconnect() override { line_->disconnect(); }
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
    throw Unavailable(failure_of(parsed.address, error).message);
  }
}

}  // namespace strake::net
