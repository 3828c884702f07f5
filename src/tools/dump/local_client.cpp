#include "dump/local_client.hpp"

#include <deque>
#include <thread>

#include <strake/errors.hpp>

#include "base/codec.hpp"
#include "net/crypto.hpp"
#include "serving/service.hpp"

namespace strake::dump {
namespace {

// With one client there is nobody to give way to, so no lease or patience runs out.
constexpr Duration for_ever = std::chrono::years(10);

// Keeps the service's frames for the client's thread.
class LocalTransport final : public serving::Transport {
 public:
  void send(const protocol::ServerFrame& frame) override { frames.push_back(encode(frame)); }
  bool congested(unsigned /*under_way*/) override { return false; }
  void resume() override {}
  void wake() override {}
  void close() override { throw Error("the load failed: its own session ended"); }

  std::deque<Buffer> frames;
};

// Runs the service whenever the client waits.
class LocalLink final : public client::Link, private serving::Host {
 public:
  explicit LocalLink(backup::NewDatabase& database)
      : database_(database),
        service_({.signing_key = "unused", .session_lease = for_ever, .longest_throttle = for_ever},
                 database.store(), *this, nullptr) {}

  void start(Listener& listener) override { listener_ = &listener; }
  void stop() override {}
  void connect(Attempt attempt, const std::string& /*address*/) override { attempt_ = attempt; }
  void send(Attempt /*attempt*/, Buffer frame) override { to_service_.push_back(std::move(frame)); }
  void disconnect(Attempt /*attempt*/) override {}
  Time now() override { return LeaseClock::now(); }
  std::uint64_t random() override { return net::random_number(); }
  void wake(Wakeup& /*wakeup*/) override {}

  void wait(std::unique_lock<std::mutex>& lock, Time /*deadline*/, Wakeup& /*wakeup*/) override {
    lock.unlock();
    const std::unique_ptr<std::unique_lock<std::mutex>, Relock> relock(&lock);
    if (!std::exchange(connected_, true)) listener_->on_connected(attempt_);
    run_service();
    std::deque<Buffer>& frames = transport_->frames;
    if (frames.empty() && !must_flush_) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    for (; !frames.empty(); frames.pop_front())
      listener_->on_frame(attempt_, frames.front().bytes());
  }

 private:
  struct Relock {
    void operator()(std::unique_lock<std::mutex>* lock) const { lock->lock(); }
  };

  void run_service() {
    for (; !to_service_.empty(); to_service_.pop_front()) {
      if (session_) {
        service_.on_message(*session_,
                            decode<protocol::ClientMessage>(to_service_.front().bytes()));
      } else {
        session_ = service_.on_open(transport_, {.role = Role::read_write}, {});
      }
    }
    must_flush_ = false;
    service_.on_forced(database_.flush());
    std::ignore = service_.on_timer();
    if (session_) service_.respond(*session_);
  }

  void flush() override { must_flush_ = true; }
  void set_timer(Time /*due*/) override {}
  void defer(serving::Job job) override { job.run(serving::Job::at_once); }
  void halt(const std::string& reason) override { throw Error("the load failed: " + reason); }

  backup::NewDatabase& database_;
  serving::Service service_;
  const std::shared_ptr<LocalTransport> transport_ = std::make_shared<LocalTransport>();
  std::shared_ptr<serving::Session> session_;
  Listener* listener_ = nullptr;
  Attempt attempt_ = 0;
  bool connected_ = false;
  bool must_flush_ = false;
  std::deque<Buffer> to_service_;
};

}  // namespace

std::shared_ptr<client::Client> local_client(backup::NewDatabase& database) {
  database.flush();
  return std::make_shared<client::Client>(
      std::make_unique<LocalLink>(database),
      client::Settings{.cache_bytes = 256 * limits::mib, .timeout = for_ever});
}

}  // namespace strake::dump
