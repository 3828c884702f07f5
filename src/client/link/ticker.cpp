#include "link/ticker.hpp"

namespace strake::net {
namespace {

constexpr auto tick_interval = std::chrono::milliseconds(50);

}  // namespace

void Ticker::add(std::shared_ptr<Subscriber> subscriber) {
  subscribers_.push_back(std::move(subscriber));
  resume();
}

void Ticker::resume() {
  if (waiting_ || subscribers_.empty()) return;
  timer_.expires_after(tick_interval);
  timer_.async_wait([this](boost::system::error_code /*error*/) {
    waiting_ = false;
    std::erase_if(subscribers_, [now = LeaseClock::now()](const auto& subscriber) {
      return subscriber->resting_until.load() <= now && !subscriber->tick();
    });
    resume();
  });
  waiting_ = true;
}

}  // namespace strake::net
