// A mock disk, to preload into a server that is being measured. Each force takes STRAKE_FORCE_US
// microseconds, and never reaches the device.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <chrono>
#include <cstdarg>
#include <cstdlib>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

int force(Clock::time_point began) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the server never changes its environment.
  static const char* const setting = std::getenv("STRAKE_FORCE_US");
  if (setting == nullptr) std::abort();
  static const std::chrono::microseconds length(std::strtol(setting, nullptr, 10));
  prctl(PR_SET_TIMERSLACK, 1000);
  std::this_thread::sleep_until(began + length);
  return 0;
}

}  // namespace

#pragma GCC visibility push(default)
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name,cert-dcl50-cpp)
extern "C" {

int fsync(int) { return force(Clock::now()); }
int fdatasync(int) { return force(Clock::now()); }

ssize_t pwritev2(int file, const iovec* pieces, int count, off_t offset, int flags) {
  const auto began = Clock::now();
  const ssize_t written = pwritev(file, pieces, count, offset);
  if (written >= 0 && (flags & RWF_DSYNC) != 0) force(began);
  return written;
}

// Direct writes would wait for the device.
int fcntl(int file, int command, ...) {
  static auto* const real = reinterpret_cast<int (*)(int, int, ...)>(dlsym(RTLD_NEXT, "fcntl"));
  va_list rest;
  va_start(rest, command);
  const long argument = va_arg(rest, long);
  va_end(rest);
  return real(file, command, command == F_SETFL ? argument & ~long{O_DIRECT} : argument);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name,cert-dcl50-cpp)
#pragma GCC visibility pop
