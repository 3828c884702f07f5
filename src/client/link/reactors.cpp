#include "link/reactors.hpp"

#include <algorithm>
#include <deque>

#include <boost/asio/executor_work_guard.hpp>

#include "base/forks.hpp"
#include "base/mutex.hpp"
#include "net/sockets.hpp"
#include "net/threads.hpp"

namespace strake::net {
namespace {

constexpr std::size_t most_reactors = 8;

// A line deals with its own failures. What comes here is a lack of memory to wait with.
[[noreturn]] void run(Reactor& reactor) {
  const auto for_ever = boost::asio::make_work_guard(reactor.context);
  while (true) {
    try {
      reactor.socket_watcher.resume();
      reactor.ticker.resume();
      reactor.context.run();
    } catch (const std::exception&) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }
}

class Reactors {
 public:
  Reactor& next() {
    const MutexLock lock(mutex_);
    if (reactors_.size() < wanted_) {
      try {
        start_one();
        return reactors_.back();
      } catch (const std::exception&) {
        if (reactors_.empty()) throw;  // Otherwise those that there are will do.
      }
    }
    return reactors_[turn_++ % reactors_.size()];
  }

 private:
  void start_one() STRAKE_REQUIRES(mutex_) {
    if (reactors_.empty()) sockets::start();
    Reactor& reactor = reactors_.emplace_back();
    try {
      start_thread("strake-link", [&reactor] { run(reactor); }).detach();
    } catch (...) {
      reactors_.pop_back();
      throw;
    }
  }

  const std::size_t wanted_ = std::clamp<std::size_t>(cpu_share() / 2, 1, most_reactors);
  Mutex mutex_;
  std::deque<Reactor> reactors_ STRAKE_GUARDED_BY(mutex_);
  std::size_t turn_ STRAKE_GUARDED_BY(mutex_) = 0;
};

}  // namespace

Reactor& next_reactor() {
  static Reactors* reactors = [] {
    // The parent's threads do not come along, and one of them may have held the mutex.
    on_fork(nullptr, nullptr, [] { reactors = new Reactors; });
    return new Reactors;
  }();
  return reactors->next();
}

}  // namespace strake::net
