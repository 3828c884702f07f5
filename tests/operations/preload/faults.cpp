// Preloaded into `strake`, it fails the archive's files and shifts the clock. See ../faults.hpp.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <ctime>
#include <string>

namespace {

std::string link_text(const std::string& path) {
  std::array<char, 4096> text{};
  return readlink(path.c_str(), text.data(), text.size() - 1) > 0 ? text.data() : "";
}

std::string switch_of(const char* fault) {
  const char* folder = std::getenv("STRAKE_TEST_FAULTS");  // NOLINT(concurrency-mt-unsafe)
  return std::string(folder != nullptr ? folder : "/") + '/' + fault;
}

bool is_on(const char* fault) { return !link_text(switch_of(fault)).empty(); }
bool happens_once(const char* fault) { return unlink(switch_of(fault).c_str()) == 0; }

std::string name_of(int file) {
  const std::string path = link_text("/proc/self/fd/" + std::to_string(file));
  return path.substr(path.rfind('/') + 1);
}

bool is_archived(int file) { return name_of(file).ends_with(".log"); }
bool is_tail(int file) { return name_of(file).ends_with(".tail"); }

long refuse(int error) {
  errno = error;
  return -1;
}

}  // namespace

#pragma GCC visibility push(default)

// Each has the symbol of the call that it replaces.
// NOLINTBEGIN(misc-use-internal-linkage)
long read_at(int file, void* into, std::size_t size, off_t offset) asm("pread");
long write_at(int file, const void* from, std::size_t size, off_t offset) asm("pwrite");
long force(int file) asm("fsync");
long force_data(int file) asm("fdatasync");
long examine_at(int folder, const char* name, void* status, int flags) asm("fstatat");
long examine(const char* name, void* status) asm("stat");
long rename_at(int folder, const char* from, int to_folder, const char* to) asm("renameat");
long remove_at(int folder, const char* name, int flags) asm("unlinkat");
long read_clock(clockid_t clock, timespec* time) asm("clock_gettime");

// As Linux does, it gives the bytes before the bad one, and an error only if there are none.
long read_at(int file, void* into, std::size_t size, off_t offset) {
  const std::string moved = link_text(switch_of("sector-at"));
  const off_t bad_sector = moved.empty() ? 1 << 20 : std::stol(moved);
  if (offset <= bad_sector && offset + static_cast<off_t>(size) > bad_sector &&
      is_on("bad-sector") && is_archived(file)) {
    if (offset == bad_sector) {
      happens_once("sector-unread");
      while (is_on("held-sector")) usleep(1000);
      if (is_on("slow-sector")) usleep(2'000'000);
      return refuse(EIO);
    }
    size = bad_sector - offset;
  }
  if (const std::string inode = link_text(switch_of("bad-start")); offset == 0 && !inode.empty()) {
    struct stat status{};
    if (fstat(file, &status) == 0 && status.st_ino == std::stoull(inode)) return refuse(EIO);
  }
  return syscall(SYS_pread64, file, into, size, offset);
}

long write_at(int file, const void* from, std::size_t size, off_t offset) {
  if (is_on("dies-at-manifest") && name_of(file).starts_with("manifest")) _exit(EXIT_FAILURE);
  const std::string unwritten = link_text(switch_of("unwritten"));
  if (!unwritten.empty() && size > 0 && is_archived(file) && offset <= std::stol(unwritten) &&
      !is_on("failed-force")) {
    happens_once("unwritten");
  }
  return syscall(SYS_pwrite64, file, from, size, offset);
}

long force(int file) {
  if (is_tail(file) && is_on("no-tail")) return refuse(ENOSPC);
  if (is_archived(file)) {
    while (is_on("stall")) usleep(1000);
    if (happens_once("failed-force")) return refuse(EIO);
  }
  return syscall(SYS_fsync, file);
}

long force_data(int file) {
  if (is_tail(file)) {
    while (is_on("stall")) usleep(1000);
    if (happens_once("failed-tail")) return refuse(EIO);
  }
  return syscall(SYS_fdatasync, file);
}

long examine_at(int folder, const char* name, void* status, int flags) {
  if (std::string_view(name).ends_with(".log") && happens_once("vanish")) return refuse(ENOENT);
  return syscall(SYS_newfstatat, folder, name, status, flags);
}

long examine(const char* name, void* status) { return examine_at(AT_FDCWD, name, status, 0); }

long rename_at(int folder, const char* from, int to_folder, const char* to) {
  const long result = syscall(SYS_renameat2, folder, from, to_folder, to, 0);
  return result == 0 && happens_once("failed-rename") ? refuse(EIO) : result;
}

long remove_at(int folder, const char* name, int flags) {
  if (std::string_view(name).find('/') != std::string_view::npos && is_on("no-removal"))
    return refuse(EIO);
  if (std::string_view(name) == "unfinished" && is_on("list-stays")) return refuse(EIO);
  return syscall(SYS_unlinkat, folder, name, flags);
}

long read_clock(clockid_t clock, timespec* time) {
  const std::string shift = clock == CLOCK_REALTIME ? link_text(switch_of("clock")) : "";
  const long result = syscall(SYS_clock_gettime, clock, time);
  if (!shift.empty()) time->tv_sec += std::stol(shift);
  return result;
}

// NOLINTEND(misc-use-internal-linkage)
#pragma GCC visibility pop
