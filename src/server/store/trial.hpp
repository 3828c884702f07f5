#pragma once
// Switches and timers for a trial. Not for release.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <chrono>
#include <cstdlib>
#include <cstring>
namespace trial {
inline bool on(const char* word) { static const char* all = std::getenv("TRIAL"); return all && std::strstr(all, word); }
inline std::uint64_t* sums() {
  static std::uint64_t none[512];
  static std::uint64_t* p = std::getenv("TRIAL_SUMS") ? static_cast<std::uint64_t*>(mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(std::getenv("TRIAL_SUMS"), O_RDWR), 0)) : none;
  return p;
}
struct Timer {
  int slot; std::chrono::steady_clock::time_point began = std::chrono::steady_clock::now();
  ~Timer() { sums()[slot] += (std::chrono::steady_clock::now() - began).count(); }
};
inline void short_slice() {
  if (!on("slice")) return;
  struct { std::uint32_t size = 48, policy = 0; std::uint64_t flags = 0; std::int32_t nice = 0; std::uint32_t prio = 0; std::uint64_t runtime = 100000, deadline = 0, period = 0; } a;
  if (syscall(SYS_sched_setattr, 0, &a, 0) != 0) abort();
}
}
