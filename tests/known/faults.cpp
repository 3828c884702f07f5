// Preloaded into a program, this deals it the fault named by $FAULT while the file $FAULT_SWITCH
// exists. The faults of a disk strike the files whose paths contain $FAULT_DETAIL.
#include <arpa/inet.h>
#include <dlfcn.h>
#include <linux/aio_abi.h>
#include <netdb.h>
#include <pthread.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <span>
#include <string>
#include <thread>

namespace {

using namespace std::chrono_literals;

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): two calls share it.
std::atomic<bool> synced = false;

std::string setting(const char* name) {
  const char* value = secure_getenv(name);
  return value == nullptr ? "" : value;
}

bool strikes(std::string_view fault) {
  return setting("FAULT") == fault && access(setting("FAULT_SWITCH").c_str(), F_OK) == 0;
}

bool strikes(std::string_view fault, int file) {
  if (!strikes(fault)) return false;
  std::error_code ignored;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
  return path.string().find(setting("FAULT_DETAIL")) != std::string::npos;
}

template <class Function>
Function* real(Function* /*replacement*/, const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

void wait_out_a_stall(int file) {
  while (strikes("stall", file)) std::this_thread::sleep_for(20ms);
}

// Unlike a pause, it also holds up small writes that would only go to the system's cache.
void wait_out_a_freeze(int file) {
  while (strikes("freeze", file)) std::this_thread::sleep_for(20ms);
}

void wait_out_a_pause(int file) {
  wait_out_a_freeze(file);
  while (strikes("pause", file)) std::this_thread::sleep_for(20ms);
}

// Holds reads up on a disk that is slow but takes any number at once, or on one that takes 200 a
// second in the order of their arrival.
void wait_for_reads(int file, long count) {
  wait_out_a_stall(file);
  if (strikes("slow-read", file)) std::this_thread::sleep_for(45ms);
  if (!strikes("few-reads", file)) return;
  static std::mutex mutex;
  static std::chrono::steady_clock::time_point free_at;
  std::unique_lock lock(mutex);
  const auto done = free_at = std::max(free_at, std::chrono::steady_clock::now()) + count * 5ms;
  lock.unlock();
  std::this_thread::sleep_until(done);
}

// Each line of the switch's file has a place and its text. It is bad until that is overwritten.
bool meets_a_bad_sector(int file, std::uint64_t offset, std::uint64_t size,
                        std::string_view fault = "bad-sectors") {
  if (!strikes(fault, file)) return false;
  std::ifstream places(setting("FAULT_SWITCH"));
  std::string text;
  for (std::uint64_t place = 0; std::getline(places >> place >> std::ws, text);) {
    if (place < offset || place >= offset + size) continue;
    std::string found(text.size(), '\0');
    std::ifstream("/proc/self/fd/" + std::to_string(file))
        .seekg(static_cast<std::streamoff>(place))
        .read(found.data(), std::ssize(found));
    if (found == text) return true;
  }
  return false;
}

// Holds up a read, which leaves a file that has its size.
void wait_while_stuck(std::uint64_t size) {
  static std::atomic<int> readers = 0;
  std::ofstream(setting("FAULT_SWITCH") + "." + std::to_string(++readers)) << size;
  while (strikes("stuck-sector") || strikes("stuck-disk")) std::this_thread::sleep_for(20ms);
}

// The places are given as for "bad-sectors".
void wait_for_a_stuck_sector(int file, std::uint64_t offset, std::uint64_t size) {
  if (meets_a_bad_sector(file, offset, size, "stuck-sector")) wait_while_stuck(size);
}

// It fails if it has the text in the switch's file, and then leaves a file.
bool is_an_unlucky_write(int file, const iovec& piece) {
  if (!strikes("unlucky-write", file)) return false;
  std::string text;
  std::getline(std::ifstream(setting("FAULT_SWITCH")), text);
  const std::string_view bytes(static_cast<const char*>(piece.iov_base), piece.iov_len);
  if (text.empty() || bytes.find(text) == std::string_view::npos) return false;
  std::ofstream(setting("FAULT_SWITCH") + ".struck").close();
  return true;
}

bool lets_force(int file) {
  static std::atomic<int> forces = 0;  // Here $FAULT_DETAIL is how many it lives through.
  if (strikes("killed") && std::to_string(forces++) == setting("FAULT_DETAIL"))
    kill(getpid(), SIGKILL);
  wait_out_a_pause(file);
  if (strikes("slow-force", file)) std::this_thread::sleep_for(3s);
  if ((strikes("no-room-to-force", file) || strikes("lost-write", file)) && !synced) {
    errno = ENOSPC;
    return false;
  }
  return true;
}

}  // namespace
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's are reserved.
#pragma GCC visibility push(default)
extern "C" {

ssize_t pread(int file, void* into, size_t size, off_t offset) {
  wait_for_reads(file, 1);
  if (strikes("stuck-disk", file)) wait_while_stuck(size);
  wait_for_a_stuck_sector(file, offset, size);
  const bool slow = strikes("slow-bad-read", file);
  if (slow) std::this_thread::sleep_for(2s);
  if (slow || strikes("bad-read", file) || meets_a_bad_sector(file, offset, size)) {
    errno = EIO;
    return -1;
  }
  return real(pread, "pread")(file, into, size, offset);
}

ssize_t pwrite(int file, const void* from, size_t size, off_t offset) {
  wait_out_a_freeze(file);
  return real(pwrite, "pwrite")(file, from, size, offset);
}

ssize_t pwritev2(int file, const iovec* pieces, int count, off_t offset, int flags) {
  wait_out_a_stall(file);
  wait_out_a_pause(file);
  if (strikes("bad-write", file) || is_an_unlucky_write(file, *pieces) ||
      meets_a_bad_sector(file, offset, pieces->iov_len, "unwritable-sectors")) {
    errno = EIO;
    return -1;
  }
  return real(pwritev2, "pwritev2")(file, pieces, count, offset, flags);
}

int fsync(int file) { return lets_force(file) ? real(fsync, "fsync")(file) : -1; }

int fdatasync(int file) { return lets_force(file) ? real(fdatasync, "fdatasync")(file) : -1; }

// Here $FAULT_DETAIL is the new name.
int renameat(int from_folder, const char* from, int to_folder, const char* to) noexcept {
  if (strikes("bad-rename") && setting("FAULT_DETAIL") == to) {
    errno = EIO;
    return -1;
  }
  return real(renameat, "renameat")(from_folder, from, to_folder, to);
}

int syncfs(int file) noexcept {
  if (!synced.exchange(true) && strikes("lost-write")) {
    errno = ENOSPC;
    return -1;
  }
  return real(syncfs, "syncfs")(file);
}

// Asks no name server. Every name has the address 127.0.0.1, after 127.0.0.2 or after a delay.
int getaddrinfo(const char* name, const char* port, const addrinfo* hints, addrinfo** found) {
  if (strikes("slow-lookup")) std::this_thread::sleep_for(5500ms);
  auto* const look_up = real(getaddrinfo, "getaddrinfo");
  if (strikes("two-addresses") && look_up("127.0.0.2", port, hints, found) == 0) {
    while (*found != nullptr) found = &(*found)->ai_next;
  }
  in_addr address{};
  const bool is_numeric = name != nullptr && inet_pton(AF_INET, name, &address) == 1;
  return look_up(is_numeric ? name : "127.0.0.1", port, hints, found);
}

// Not a fault: it only makes a thread likelier to be caught holding one of OpenSSL's locks.
int pthread_rwlock_wrlock(pthread_rwlock_t* lock) noexcept {
  static auto* const acquire = real(pthread_rwlock_wrlock, "pthread_rwlock_wrlock");
  const int result = acquire(lock);
  if (strikes("slow-locks")) std::this_thread::sleep_for(100us);
  return result;
}

// As at the limit of max_user_watches, for the threads that $FAULT_DETAIL names.
int epoll_ctl(int epoll, int operation, int file, epoll_event* event) noexcept {
  std::array<char, 16> thread{};
  if (operation == EPOLL_CTL_ADD && strikes("no-watches") &&
      pthread_getname_np(pthread_self(), thread.data(), thread.size()) == 0 &&
      setting("FAULT_DETAIL") == thread.data()) {
    errno = ENOSPC;
    return -1;
  }
  return real(epoll_ctl, "epoll_ctl")(epoll, operation, file, event);
}

// std::chrono::system_clock::now(). Here $FAULT_DETAIL is how many days it is ahead.
std::chrono::system_clock::time_point time_of_day() asm("_ZNSt6chrono3_V212system_clock3nowEv");
std::chrono::system_clock::time_point time_of_day() {
  static auto* const now = real(time_of_day, "_ZNSt6chrono3_V212system_clock3nowEv");
  static const int ahead = strikes("wrong-date") ? std::stoi(setting("FAULT_DETAIL")) : 0;
  return now() + std::chrono::days(ahead);
}

// What std::random_device draws. Two programs that this strikes have the same luck.
unsigned draw(void* device) asm("_ZNSt13random_device9_M_getvalEv");
unsigned draw(void* device) {
  return strikes("same-luck") ? 1 : real(draw, "_ZNSt13random_device9_M_getvalEv")(device);
}

// As in a sandbox that forbids it.
int sched_getaffinity(pid_t thread, size_t size, cpu_set_t* cpus) noexcept {
  if (strikes("unknown-cpus")) {
    errno = EPERM;
    return -1;
  }
  return real(sched_getaffinity, "sched_getaffinity")(thread, size, cpus);
}

int io_submit(void* context, long count, iocb** requests) {
  const int file = static_cast<int>((*requests)->aio_fildes);
  wait_for_reads(file, count);
  if (strikes("bad-read", file)) return -EIO;
  for (const iocb* read : std::span(requests, count)) {
    wait_for_a_stuck_sector(file, read->aio_offset, read->aio_nbytes);
    if (meets_a_bad_sector(file, read->aio_offset, read->aio_nbytes)) return -EIO;
  }
  return real(io_submit, "io_submit")(context, count, requests);
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
