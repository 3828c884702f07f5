#include "cli/exit_deadline.hpp"

#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <string_view>

#include "base/mutex.hpp"
#include "net/threads.hpp"

namespace strake::cli {

struct ExitDeadline::State {
  [[noreturn]] void await() {
    MutexLock lock(mutex);
    changed.wait(lock, [this]() STRAKE_REQUIRES(mutex) { return deadline != never; });
    while (LeaseClock::now() < deadline) changed.wait_for(lock, deadline - LeaseClock::now());
    pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
    if (!words.empty() && poll(&output, 1, 0) == 1) {
      std::ignore = write(STDERR_FILENO, words.data(), words.size());
    }
    _exit(code);
  }

  Mutex mutex;
  std::condition_variable changed;
  Time deadline STRAKE_GUARDED_BY(mutex) = never;
  int code STRAKE_GUARDED_BY(mutex) = 0;
  std::string_view words STRAKE_GUARDED_BY(mutex);
};

ExitDeadline::ExitDeadline() : state_(std::make_shared<State>()) {
  net::start_thread("strake-exit", [state = state_] { state->await(); }).detach();
}

void ExitDeadline::set(Duration span, int code, const char* words) const {
  const MutexLock lock(state_->mutex);
  state_->deadline = std::min(state_->deadline, LeaseClock::now() + span);
  state_->code = code;
  state_->words = words;
  state_->changed.notify_one();
}

}  // namespace strake::cli
