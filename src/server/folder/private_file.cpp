#include "folder/private_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include <fmt/core.h>

#include "store/disk.hpp"
#include "store/file_system.hpp"

namespace strake {
namespace {

[[noreturn]] void fail(std::string_view action, const std::filesystem::path& path) {
  const std::string reason = std::generic_category().message(errno);
  throw DiskError(fmt::format("cannot {} {}: {}", action, path.string(), reason));
}

}  // namespace

PrivateFile::PrivateFile(std::filesystem::path path, int flags)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), flags | O_CLOEXEC, 0600)) {
  require(descriptor_ >= 0, "open");
  try {
    if ((flags & O_CREAT) != 0) give_to_folder_owner(path_);
  } catch (const DiskError&) {
    close(descriptor_);
    throw;
  }
}

PrivateFile::~PrivateFile() { close(descriptor_); }

std::string PrivateFile::read() const {
  std::string text(size(), '\0');
  text.resize(read(std::as_writable_bytes(std::span(text)), 0));
  return text;
}

std::size_t PrivateFile::read(std::span<std::byte> into, std::uint64_t offset) const {
  const ssize_t size = pread(descriptor_, into.data(), into.size(), static_cast<off_t>(offset));
  require(size >= 0, "read");
  return size;
}

std::uint64_t PrivateFile::size() const {
  struct stat status{};
  require(fstat(descriptor_, &status) == 0, "read");
  return status.st_size;
}

bool PrivateFile::in_place() const {
  struct stat opened{};
  struct stat named{};
  require(fstat(descriptor_, &opened) == 0, "read");
  return stat(path_.c_str(), &named) == 0 && named.st_dev == opened.st_dev &&
         named.st_ino == opened.st_ino;
}

void PrivateFile::write(std::string_view text, std::uint64_t offset) const {
  for (std::size_t done = 0; done < text.size();) {
    const ssize_t size = pwrite(descriptor_, text.data() + done, text.size() - done,
                                static_cast<off_t>(offset + done));
    require(size > 0, "write");
    done += size;
  }
}

void PrivateFile::write_behind(std::uint64_t offset) const {
  constexpr off_t in_flight = 2 << 20;
  const off_t settled = static_cast<off_t>(offset) - in_flight;
  require(sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE) == 0, "write");
  if (settled <= 0) return;
  require(sync_file_range(descriptor_, 0, settled, SYNC_FILE_RANGE_WAIT_BEFORE) == 0, "write");
  posix_fadvise(descriptor_, 0, settled, POSIX_FADV_DONTNEED);
}

void PrivateFile::truncate(std::uint64_t size) const {
  require(ftruncate(descriptor_, static_cast<off_t>(size)) == 0, "shorten");
}

void PrivateFile::force() const { require(fsync(descriptor_) == 0, "force"); }

void PrivateFile::lock() const {
  struct flock whole{.l_type = F_WRLCK};
  require(fcntl(descriptor_, F_OFD_SETLKW, &whole) == 0, "lock");
}

bool PrivateFile::try_lock() const {
  struct flock whole{.l_type = F_WRLCK};
  const bool locked = fcntl(descriptor_, F_OFD_SETLK, &whole) == 0;
  require(locked || errno == EAGAIN || errno == EACCES, "lock");
  return locked;
}

bool PrivateFile::locked_elsewhere() const {
  struct flock whole{.l_type = F_RDLCK};
  require(fcntl(descriptor_, F_OFD_GETLK, &whole) == 0, "test the lock of");
  return whole.l_type != F_UNLCK;
}

void PrivateFile::require(bool succeeded, std::string_view action) const {
  if (!succeeded) fail(action, path_);
}

void force_folder(const std::filesystem::path& path) {
  PrivateFile(path, O_RDONLY | O_DIRECTORY).force();
}

void replace_file(const std::filesystem::path& path, std::string_view text) {
  auto draft = path;
  draft += ".new";
  unlink(draft.c_str());  // A crash may have left one.
  const PrivateFile file(draft, O_WRONLY | O_CREAT | O_EXCL);
  file.write(text);
  file.force();
  if (std::rename(draft.c_str(), path.c_str()) != 0) fail("replace", path);
  force_folder(path.parent_path());
}

}  // namespace strake
