#include "system/calls.hpp"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace strake::test {
namespace {

const SystemCalls* calls = nullptr;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

bool wanted(auto SystemCalls::* field) { return calls != nullptr && calls->*field; }

long refuse(int error) {
  errno = error;
  return -1;
}

}  // namespace

SystemCalls::SystemCalls() { calls = this; }
SystemCalls::~SystemCalls() { calls = nullptr; }

// Each has the symbol of the call that it replaces.
// NOLINTBEGIN(misc-use-internal-linkage)
long read_at(int file, void* into, std::size_t size, off_t offset) asm("pread");
long force(int file) asm("fsync");
long advise(int file, off_t offset, off_t size, int advice) asm("posix_fadvise");
long control(int file, int command, long argument) asm("fcntl");
long allocate(int file, int mode, off_t offset, off_t size) asm("fallocate");
long set_up_io(int depth, void* context) asm("io_setup");
long open_at(int folder, const char* name, int flags, int mode) asm("openat");
// NOLINTEND(misc-use-internal-linkage)

long read_at(int file, void* into, std::size_t size, off_t offset) {
  const long got = syscall(SYS_pread64, file, into, size, offset);
  if (got < 0 || !wanted(&SystemCalls::bytes_to_read)) return got;
  return static_cast<long>(calls->bytes_to_read(offset, got));
}

long force(int file) {
  if (wanted(&SystemCalls::on_force)) calls->on_force(file);
  return syscall(SYS_fsync, file);
}

long advise(int file, off_t offset, off_t size, int advice) {
  if (advice == POSIX_FADV_DONTNEED && size == 0 && wanted(&SystemCalls::on_dropping_cache)) {
    calls->on_dropping_cache(file);
  }
  if (advice == POSIX_FADV_DONTNEED && wanted(&SystemCalls::on_dropping_range)) {
    calls->on_dropping_range(offset, size);
  }
  return syscall(SYS_fadvise64, file, offset, size, advice) == 0 ? 0 : errno;
}

long control(int file, int command, long argument) {
  const bool direct = command == F_SETFL && (argument & O_DIRECT) != 0;
  if (direct && wanted(&SystemCalls::refuse_direct_io)) return refuse(EINVAL);
  return syscall(SYS_fcntl, file, command, argument);
}

long allocate(int file, int mode, off_t offset, off_t size) {
  if (wanted(&SystemCalls::refuse_allocation)) return refuse(EOPNOTSUPP);
  return syscall(SYS_fallocate, file, mode, offset, size);
}

long set_up_io(int depth, void* context) {
  if (wanted(&SystemCalls::refuse_asynchronous_io)) return -EAGAIN;
  return syscall(SYS_io_setup, depth, context) == 0 ? 0 : -errno;
}

long open_at(int folder, const char* name, int flags, int mode) {
  if ((flags & O_CREAT) != 0 && wanted(&SystemCalls::no_room_for_name) && calls->no_room_for_name())
    return refuse(ENOSPC);
  if ((flags & O_ACCMODE) != O_RDONLY && wanted(&SystemCalls::read_only)) return refuse(EROFS);
  return syscall(SYS_openat, folder, name, flags, mode);
}

}  // namespace strake::test
