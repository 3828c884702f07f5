#include "net/threads.hpp"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace strake::net {
namespace {

constexpr unsigned most_cpus = 8192;  // Linux's limit.
using CpuSet = std::array<cpu_set_t, most_cpus / CPU_SETSIZE>;

// If it is refused, the thread only runs less evenly.
void keep_to(const Cpus& cpus) {
  CpuSet set{};
  for (const unsigned cpu : cpus) CPU_SET_S(cpu, sizeof set, set.data());
  sched_setaffinity(0, sizeof set, set.data());
}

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

Cpus usable_cpus() {
  CpuSet set{};
  sched_getaffinity(0, sizeof set, set.data());
  Cpus cpus;
  for (unsigned cpu = 0; cpu < most_cpus; ++cpu) {
    if (CPU_ISSET_S(cpu, sizeof set, set.data())) cpus.push_back(cpu);
  }
  std::ranges::rotate(cpus, std::ranges::find(cpus, sched_getcpu()));
  return cpus;
}

std::jthread start_thread(const char* name, std::function<void()> body, const Cpus& cpus) {
  const SignalsBlocked blocked;
  return std::jthread([name, body = std::move(body), cpus] {
    pthread_setname_np(pthread_self(), name);
    if (!cpus.empty()) keep_to(cpus);
    body();
  });
}

}  // namespace strake::net
