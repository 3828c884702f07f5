#include "cli/exit_deadline.hpp"

#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <string_view>

#include "net/threads.hpp"

namespace strake::cli {

struct ExitDeadline::State {
  [[noreturn]] void await() {
    std::unique_lock lock(mutex);
    changed.wait(lock, [this] { return deadline != never; });
    while (LeaseClock::now() < deadline) changed.wait_for(lock, deadline - LeaseClock::now());
    pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
    if (!words.empty() && poll(&output, 1, 0) == 1) {
      std::ignore = write(STDERR_FILENO, words.data(), words.size());
    }
    _exit(code);
  }

  std::mutex mutex;  // Guards the rest.
  std::condition_variable changed;
  Time deadline = never;
  int code = 0;
  std::string_view words;
};

ExitDeadline::ExitDeadline() : state_(std::make_shared<State>()) {
  net::start_thread("strake-exit", [state = state_] { state->await(); }).detach();
}

void ExitDeadline::set(Duration span, int code, const char* words) const {
  const std::scoped_lock lock(state_->mutex);
  state_->deadline = std::min(state_->deadline, LeaseClock::now() + span);
  state_->code = code;
  state_->words = words;
  state_->changed.notify_one();
}

}  // namespace strake::cli
