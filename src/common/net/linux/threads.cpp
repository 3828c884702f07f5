#include "net/threads.hpp"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <optional>

namespace strake::net {
namespace {

constexpr unsigned most_cpus = 8192;  // Linux's limit.
using CpuSet = std::array<cpu_set_t, most_cpus / CPU_SETSIZE>;

constexpr std::size_t fewest_cpus_to_spare_one = 8;

std::atomic<void (*)()> beginning = nullptr;
std::atomic<int> cpu_set_aside = -1;

CpuSet usable_cpus() {
  CpuSet usable{};
  sched_getaffinity(0, sizeof usable, usable.data());
  return usable;
}

std::size_t count_cpus(const CpuSet& cpus) { return CPU_COUNT_S(sizeof cpus, cpus.data()); }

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

// In whole CPUs, rounded up, for either version of control groups. Nothing if it has no quota.
std::optional<std::size_t> quota_of(const std::filesystem::path& group) {
  std::int64_t quota = 0;
  std::int64_t period = 0;
  if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group / "cpu.cfs_period_us") >> period;
  }
  if (quota <= 0 || period <= 0) return std::nullopt;
  return (quota + period - 1) / period;
}

}  // namespace

std::size_t cpu_share() {
  std::size_t share = count_cpus(usable_cpus());
  std::ifstream groups("/proc/self/cgroup");
  // Each line is "number:controllers:path". The second version names no controllers.
  for (std::string line; std::getline(groups, line);) {
    const std::size_t first = line.find(':');
    const std::size_t second = line.find(':', first + 1);
    if (second == std::string::npos) continue;
    const std::string controllers = line.substr(first + 1, second - first - 1);
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos)
      continue;
    std::filesystem::path group = controllers.empty() ? "/sys/fs/cgroup" : "/sys/fs/cgroup/cpu";
    share = std::min(share, quota_of(group).value_or(share));
    for (const auto& step : std::filesystem::path(line.substr(second + 1)).relative_path()) {
      share = std::min(share, quota_of(group /= step).value_or(share));
    }
  }
  return share;
}

void set_cpu_aside() {
  CpuSet rest = usable_cpus();
  const int cpu = sched_getcpu();  // So two servers choose the same one only by chance.
  if (cpu < 0 || cpu_share() < std::max(count_cpus(rest), fewest_cpus_to_spare_one)) return;
  CPU_CLR_S(cpu, sizeof rest, rest.data());
  if (sched_setaffinity(0, sizeof rest, rest.data()) == 0) cpu_set_aside = cpu;
}

bool has_cpu_set_aside() { return cpu_set_aside >= 0; }

void move_to_cpu_set_aside() {
  if (!has_cpu_set_aside()) return;
  CpuSet one{};
  CPU_SET_S(cpu_set_aside.load(), sizeof one, one.data());
  sched_setaffinity(0, sizeof one, one.data());  // If it is refused, the thread shares the others'.
}

void begin_threads_with(void (*first)()) { beginning = first; }

std::jthread start_thread(const char* name, std::function<void()> body) {
  const SignalsBlocked blocked;
  return std::jthread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    if (const auto first = beginning.load()) first();
    body();
  });
}

}  // namespace strake::net
