#include "dump/local_client.hpp"

#include <deque>

#include "base/codec.hpp"
#include "core/core.hpp"
#include "net/crypto.hpp"

namespace strake::dump {
namespace {

// With one client there is nobody to give way to, so no lease or patience runs out.
constexpr Duration for_ever = std::chrono::years(10);
constexpr core::ConnectionId connection = 1;

// Runs the core whenever the client waits.
class LocalLink final : public client::Link, private core::Host {
 public:
  explicit LocalLink(backup::NewDatabase& database)
      : database_(database),
        core_({.signing_key = "unused", .session_lease = for_ever, .longest_throttle = for_ever},
              database.store(), *this, LeaseClock::now()) {}

  void start(Listener& listener) override { listener_ = &listener; }
  void stop() override {}
  void connect(Attempt attempt) override { attempt_ = attempt; }
  void send(Buffer frame) override { to_core_.push_back(std::move(frame)); }
  void disconnect() override {}
  Time now() override { return LeaseClock::now(); }
  std::uint64_t random() override { return net::random_number(); }
  void wake() override {}

  void wait(std::unique_lock<std::mutex>& lock, Time /*deadline*/) override {
    lock.unlock();
    const std::unique_ptr<std::unique_lock<std::mutex>, Relock> relock(&lock);
    if (!std::exchange(connected_, true)) listener_->on_connected(attempt_);
    run_core();
    if (to_client_.empty() && !must_flush_)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    for (; !to_client_.empty(); to_client_.pop_front()) {
      to_client_.front().complete(database_.store());
      listener_->on_frame(attempt_, encode(to_client_.front().frame).bytes());
    }
  }

 private:
  struct Relock {
    void operator()(std::unique_lock<std::mutex>* lock) const { lock->lock(); }
  };

  void run_core() {
    for (; !to_core_.empty(); to_core_.pop_front()) {
      const Bytes frame = to_core_.front().bytes();
      if (std::exchange(greeted_, true)) {
        core_.on_message(connection, decode<protocol::ClientMessage>(frame), now());
      } else {
        core_.on_open(connection, {.role = Role::read_write}, {}, now());
      }
    }
    must_flush_ = false;
    core_.on_forced(database_.flush(), now());
    if (core_.next_timer() <= now()) core_.on_timer(now());
  }

  void send(core::ConnectionId /*connection*/, core::Outgoing&& outgoing) override {
    to_client_.push_back(std::move(outgoing));
  }
  void flush() override { must_flush_ = true; }
  void close(core::ConnectionId /*connection*/) override { halt("its own session ended"); }
  void halt(const std::string& reason) override { throw Error("the load failed: " + reason); }

  backup::NewDatabase& database_;
  core::Core core_;
  Listener* listener_ = nullptr;
  Attempt attempt_ = 0;
  bool connected_ = false;
  bool greeted_ = false;
  bool must_flush_ = false;
  std::deque<Buffer> to_core_;
  std::deque<core::Outgoing> to_client_;
};

}  // namespace

std::shared_ptr<client::Client> local_client(backup::NewDatabase& database) {
  database.flush();
  return std::make_shared<client::Client>(
      std::make_unique<LocalLink>(database),
      client::Settings{.cache_bytes = 256 * limits::mib, .timeout = for_ever});
}

}  // namespace strake::dump
