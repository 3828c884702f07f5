#include "cluster/sick_log.hpp"

#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <condition_variable>
#include <csignal>

#include "support/process.hpp"

namespace strake::test {
namespace {

pid_t log_thread_of(pid_t server) {
  for (const std::filesystem::path& task :
       std::filesystem::directory_iterator("/proc/" + std::to_string(server) + "/task")) {
    if (read_file(task / "comm") == "strake-log\n") return std::stoi(task.filename());
  }
  return 0;
}

// Says whether it has stopped, rather than ended, or been given up.
bool await_stop(pid_t thread, const std::stop_token& stop) {
  for (int status = 0; !stop.stop_requested();
       std::this_thread::sleep_for(std::chrono::microseconds(100))) {
    const pid_t found = waitpid(thread, &status, __WALL | WNOHANG);
    if (found != 0) return found == thread && WIFSTOPPED(status);
  }
  return false;
}

// Anywhere else it might hold a latch, which no disk can make it keep.
bool is_entering_a_write(pid_t thread) {
  __ptrace_syscall_info call{};
  return ptrace(PTRACE_GET_SYSCALL_INFO, thread, sizeof call, &call) > 0 &&
         call.op == PTRACE_SYSCALL_INFO_ENTRY && call.entry.nr == SYS_pwritev2;
}

void delay_writes(pid_t thread, std::chrono::milliseconds delay, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (await_stop(thread, stop)) {
    if (is_entering_a_write(thread)) {
      std::condition_variable_any().wait_for(lock, stop, delay, [] { return false; });
    }
    ptrace(PTRACE_SYSCALL, thread, 0, 0);
  }
}

}  // namespace

// The end of a tracing thread lets go of the traced one.
SickLog::SickLog(pid_t server, std::chrono::milliseconds delay) {
  pid_t thread = 0;
  if (!eventually([&] { return (thread = log_thread_of(server)) != 0; })) {
    throw std::runtime_error("no thread writes the server's log");
  }
  std::promise<bool> attaching;
  auto attached = attaching.get_future();
  tracer_ = std::jthread(
      [thread, delay, attaching = std::move(attaching)](const std::stop_token& stop) mutable {
        const bool seized = ptrace(PTRACE_SEIZE, thread, 0, PTRACE_O_TRACESYSGOOD) == 0 &&
                            ptrace(PTRACE_INTERRUPT, thread, 0, 0) == 0;
        attaching.set_value(seized);
        if (seized) delay_writes(thread, delay, stop);
      });
  attached_ = attached.get();
}

}  // namespace strake::test
