#include "bench/measure/usage.hpp"

#include <linux/perf_event.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>

#include <fmt/format.h>

namespace strake::bench {
namespace {

std::vector<pid_t> threads_of(const std::vector<pid_t>& processes) {
  std::vector<pid_t> threads;
  for (const pid_t process : processes) {
    std::error_code gone;
    for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", process), gone);
         task != std::filesystem::directory_iterator(); task.increment(gone)) {
      threads.push_back(std::stoi(task->path().filename()));
    }
  }
  return threads;
}

std::uint64_t hand_offs_of(const std::vector<pid_t>& processes) {
  constexpr std::string_view label = "voluntary_ctxt_switches:";
  std::uint64_t sum = 0;
  for (const pid_t thread : threads_of(processes)) {
    std::ifstream status(fmt::format("/proc/{0}/task/{0}/status", thread));
    for (std::string line; std::getline(status, line);) {
      if (line.starts_with(label)) sum += std::stoull(line.substr(label.size()));
    }
  }
  return sum;
}

}  // namespace

SystemCallCounter::SystemCallCounter(const std::vector<pid_t>& threads) {
  perf_event_attr wanted{};
  wanted.size = sizeof wanted;
  wanted.type = PERF_TYPE_TRACEPOINT;
  wanted.inherit = 1;
  std::ifstream tracepoint("/sys/kernel/tracing/events/raw_syscalls/sys_enter/id");
  tracepoint >> wanted.config;
  for (const pid_t thread : tracepoint ? threads : std::vector<pid_t>()) {
    const long event = syscall(SYS_perf_event_open, &wanted, thread, -1, -1, PERF_FLAG_FD_CLOEXEC);
    if (event >= 0) events_.push_back(static_cast<int>(event));  // Otherwise it may have ended.
  }
  if (events_.empty()) {
    throw std::runtime_error(
        "cannot count system calls: that needs root, and tracefs mounted on /sys/kernel/tracing");
  }
}

SystemCallCounter::~SystemCallCounter() {
  for (const int event : events_) close(event);
}

std::uint64_t SystemCallCounter::count() const {
  std::uint64_t sum = 0;
  for (const int event : events_) {
    std::uint64_t calls = 0;
    if (read(event, &calls, sizeof calls) == sizeof calls) sum += calls;
  }
  return sum;
}

ThreadMeter::ThreadMeter(bool counts_system_calls) {
  if (counts_system_calls) system_calls_.emplace(std::vector<pid_t>{0});
}

Usage ThreadMeter::so_far() const {
  timespec cpu{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu);
  rusage used{};
  getrusage(RUSAGE_THREAD, &used);
  return {static_cast<std::uint64_t>(cpu.tv_sec * 1'000'000'000 + cpu.tv_nsec),
          static_cast<std::uint64_t>(used.ru_nvcsw), allocations_by_this_thread,
          system_calls_ ? std::optional(system_calls_->count()) : std::nullopt};
}

Usage ThreadMeter::end() const {
  Usage used = so_far();
  used.cpu_ns -= before_.cpu_ns;
  used.hand_offs -= before_.hand_offs;
  used.allocations -= before_.allocations;
  if (used.system_calls) *used.system_calls -= before_.system_calls.value_or(0) + own_system_calls;
  return used;
}

ProcessMeter::ProcessMeter(std::vector<pid_t> processes, bool counts_system_calls)
    : processes_(std::move(processes)), hand_offs_before_(hand_offs_of(processes_)) {
  if (counts_system_calls) system_calls_.emplace(threads_of(processes_));
}

Usage ProcessMeter::used() const {
  Usage used;
  if (system_calls_) used.system_calls = system_calls_->count();
  used.hand_offs = std::max(hand_offs_of(processes_), hand_offs_before_) - hand_offs_before_;
  return used;
}

}  // namespace strake::bench
