#include "bench/run/process.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <system_error>

#include <fmt/format.h>

#ifdef STRAKE_RECORDS_PROFILE
extern "C" void __gcov_dump();
#endif

namespace strake::bench {

std::optional<double> cpu_seconds_of(pid_t process) {
  clockid_t clock{};
  timespec used{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &used) != 0)
    return std::nullopt;
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

Process::Process(const std::function<void()>& body) : id_(fork()) {
  if (id_ < 0) throw std::system_error(errno, std::generic_category(), "cannot start a process");
  if (id_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  try {
    body();
  } catch (const std::exception& error) {
    fmt::print(stderr, "strake-bench: {}\n", error.what());
    _exit(1);
  }
#ifdef STRAKE_RECORDS_PROFILE
  __gcov_dump();  // _exit() would drop what the clients have counted.
#endif
  _exit(0);
}

bool Process::running() {
  int status = 0;
  if (!status_ && waitpid(id_, &status, WNOHANG) == id_) status_ = status;
  return !status_;
}

void Process::kill() {
  if (!running()) return;
  ::kill(id_, SIGKILL);
  waitpid(id_, nullptr, 0);
  status_ = 0;
}

double Process::cpu_seconds() {
  if (!status_) cpu_seconds_ = cpu_seconds_of(id_).value_or(cpu_seconds_);
  return cpu_seconds_;
}

}  // namespace strake::bench
