#pragma once
#include <dirent.h>
#include <execinfo.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <thread>
extern char __executable_start;
namespace dog {
inline std::atomic<long> beats;
inline int out = -1;
inline double now() { timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
inline void put(const char* b, int n) { if (write(out, b, n) < 0) return; }
inline void slurp(const char* tid, const char* what, char* to, int size) {
  char p[400]; snprintf(p, sizeof p, "/proc/self/task/%s/%s", tid, what);
  int f = open(p, O_RDONLY); int n = f < 0 ? 0 : read(f, to, size - 1); if (f >= 0) close(f);
  n = n < 0 ? 0 : n; to[n] = 0; for (int i = 0; i < n; ++i) if (to[i] == '\n') to[i] = ' ';
}
inline void handler(int) {
  int e = errno; void* a[24]; int n = backtrace(a, 24); char b[800];
  int k = snprintf(b, sizeof b, "U %d %.3f", (int)gettid(), now());
  for (int i = 2; i < n; ++i) k += snprintf(b + k, sizeof b - k, " %lx", (unsigned long)((char*)a[i] - &__executable_start));
  b[k++] = '\n'; put(b, k); errno = e;
}
inline void dump() {
  static char d[32768], st[200], ks[700], b[1400];
  int f = open("/proc/self/task", O_RDONLY | O_DIRECTORY); int n = getdents64(f, d, sizeof d); close(f);
  for (int i = 0; i < n; i += ((dirent64*)(d + i))->d_reclen) {
    const char* t = ((dirent64*)(d + i))->d_name; if (*t == '.' || atoi(t) == gettid()) continue;
    slurp(t, "stat", st, 60); slurp(t, "stack", ks, sizeof ks);
    put(b, snprintf(b, sizeof b, "K %s | %s\n", st, ks));
    syscall(SYS_tgkill, getpid(), atoi(t), SIGPROF);
  }
}
inline void start() {
  if (!getenv("DOG") || out >= 0) return;
  out = open(getenv("DOG"), O_WRONLY | O_APPEND | O_CREAT, 0644);
  void* a[2]; backtrace(a, 2);
  struct sigaction s{}; s.sa_handler = handler; s.sa_flags = SA_RESTART; sigaction(SIGPROF, &s, nullptr);
  std::thread([] {
    sigset_t all; sigfillset(&all); pthread_sigmask(SIG_BLOCK, &all, nullptr);
    long seen = 0; double at = now(); bool dumped = true; char b[100];
    for (;;) {
      double t0 = now(); usleep(10000); double t = now();
      if (t - t0 > 0.06) put(b, snprintf(b, sizeof b, "O %.3f %.0f\n", t0, (t - t0) * 1e3));
      if (beats != seen) { if (dumped) put(b, snprintf(b, sizeof b, "E %.3f %.0f\n", at, (t - at) * 1e3)); seen = beats; at = t; dumped = false; }
      else if (!dumped && t - at > 0.07 && seen > 2000) { put(b, snprintf(b, sizeof b, "S %.3f\n", at)); dump(); dumped = true; }
    }
  }).detach();
}
}
