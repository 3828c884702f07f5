#include "net/reactors.hpp"

#include <unistd.h>

#include <algorithm>
#include <deque>
#include <mutex>

#include <boost/asio/executor_work_guard.hpp>

#include "net/threads.hpp"

namespace strake::net {
namespace {

constexpr std::size_t most_reactors = 8;

class Reactors {
 public:
  Reactor& next() {
    const std::scoped_lock lock(mutex_);
    if (process_ != getpid()) {  // The parent's threads did not come along.
      process_ = getpid();
      first_ = reactors_.size();
      turn_ = 0;
    }
    const std::size_t index = first_ + turn_ % wanted_;
    if (index == reactors_.size()) start_one();
    ++turn_;
    return reactors_[index];
  }

 private:
  void start_one() {
    auto& context = reactors_.emplace_back().context;
    try {
      start_thread("strake-link", [&context] {
        const auto for_ever = boost::asio::make_work_guard(context);
        context.run();
      }).detach();
    } catch (...) {
      reactors_.pop_back();
      throw;
    }
  }

  const std::size_t wanted_ = std::clamp<std::size_t>(usable_cpus().size() / 2, 1, most_reactors);
  std::mutex mutex_;
  std::deque<Reactor> reactors_;
  pid_t process_ = 0;
  std::size_t first_ = 0;  // Of this process's reactors.
  std::size_t turn_ = 0;
};

}  // namespace

Reactor& next_reactor() {
  static auto* const reactors = new Reactors;
  return reactors->next();
}

}  // namespace strake::net
