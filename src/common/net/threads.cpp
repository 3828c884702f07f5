#include "net/threads.hpp"

#include <pthread.h>
#include <sched.h>

#include <array>
#include <csignal>

namespace strake::net {
namespace {

constexpr unsigned most_cpus = 8192;  // Linux's limit.
using CpuSet = std::array<cpu_set_t, most_cpus / CPU_SETSIZE>;

// A new thread inherits the mask of the one that starts it.
class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t blocked;
    sigfillset(&blocked);
    for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGPROF}) sigdelset(&blocked, fault);
    pthread_sigmask(SIG_BLOCK, &blocked, &before_);
  }
  SignalsBlocked(const SignalsBlocked&) = delete;
  SignalsBlocked& operator=(const SignalsBlocked&) = delete;
  ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

}  // namespace

std::size_t usable_cpus() {
  CpuSet set{};
  sched_getaffinity(0, sizeof set, set.data());
  return CPU_COUNT_S(sizeof set, set.data());
}

std::jthread start_thread(const char* name, std::function<void()> body) {
  const SignalsBlocked blocked;
  return std::jthread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    body();
  });
}

}  // namespace strake::net
