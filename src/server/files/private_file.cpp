#include "files/private_file.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <fmt/core.h>
#include <strake/text.hpp>

namespace strake {
namespace {

std::optional<struct stat> find_status(const Directory& folder, const std::string& name,
                                       int flags = 0) {
  struct stat status{};
  if (fstatat(folder.descriptor(), name.c_str(), &status, flags) == 0) return status;
  if (errno != ENOENT) throw_disk_error("examine", folder.path() / name);
  return std::nullopt;
}

void fill_draft(const Directory& folder, const std::string& name, const FillFile& fill) {
  folder.remove(draft_of(name));  // A crash may have left one.
  try {
    const PrivateFile file(folder, draft_of(name), O_WRONLY | O_CREAT | O_EXCL);
    file.copy_access(folder, name);
    fill(file);
    file.force();
  } catch (const DiskError&) {
    folder.remove(draft_of(name));
    throw;
  }
}

}  // namespace

PrivateFile::PrivateFile(const Directory& folder, const std::string& name, int flags)
    : path_(folder.path() / name), descriptor_(folder.open(name, flags)) {}

std::string PrivateFile::read() const {
  std::string text(size(), '\0');
  read_exactly(std::as_writable_bytes(std::span(text)), 0);
  return text;
}

// A read that runs into a bad sector gives the bytes before it, and only the next gives the error.
std::size_t PrivateFile::read(std::span<std::byte> into, std::uint64_t offset) const {
  std::size_t done = 0;
  while (done < into.size()) {
    const ssize_t size = pread(descriptor_.get(), into.data() + done, into.size() - done,
                               static_cast<off_t>(offset + done));
    if (size == 0) break;
    if (size > 0) {
      done += size;
    } else if (const int error = errno; error != EINTR) {
      throw_disk_error(fmt::format("read byte {} of", offset + done), path_, error);
    }
  }
  return done;
}

void PrivateFile::read_exactly(std::span<std::byte> into, std::uint64_t offset) const {
  const std::size_t done = read(into, offset);
  if (done == into.size()) return;
  throw DiskError(fmt::format("cannot read byte {} of {}: it was longer a moment ago",
                              offset + done, path_.string()));
}

std::uint64_t PrivateFile::size() const {
  struct stat status{};
  require(fstat(descriptor_.get(), &status) == 0, "read");
  return status.st_size;
}

void PrivateFile::write(std::string_view text, std::uint64_t offset) const {
  for (std::size_t done = 0; done < text.size();) {
    const ssize_t size = pwrite(descriptor_.get(), text.data() + done, text.size() - done,
                                static_cast<off_t>(offset + done));
    require(size > 0, "write");
    done += size;
  }
}

void PrivateFile::write_behind(std::uint64_t offset) const {
  constexpr off_t in_flight = 2 << 20;
  const off_t settled = static_cast<off_t>(offset) - in_flight;
  start_writing();
  if (settled <= 0) return;
  require(sync_file_range(descriptor_.get(), 0, settled, SYNC_FILE_RANGE_WAIT_BEFORE) == 0,
          "write");
  posix_fadvise(descriptor_.get(), 0, settled, POSIX_FADV_DONTNEED);
}

void PrivateFile::start_writing() const {
  require(sync_file_range(descriptor_.get(), 0, 0, SYNC_FILE_RANGE_WRITE) == 0, "write");
}

void PrivateFile::write_out(std::uint64_t begin, std::uint64_t end, std::size_t piece) const {
  for (std::uint64_t at = begin; at < end; at += piece) {
    const auto size = static_cast<off_t>(std::min(piece, end - at));
    require(sync_file_range(descriptor_.get(), static_cast<off_t>(at), size,
                            SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER) == 0,
            "write");
  }
  posix_fadvise(descriptor_.get(), 0, static_cast<off_t>(begin + 1), POSIX_FADV_DONTNEED);
}

void PrivateFile::bypass_cache() const { fcntl(descriptor_.get(), F_SETFL, O_DIRECT); }

void PrivateFile::truncate(std::uint64_t size) const {
  require(ftruncate(descriptor_.get(), static_cast<off_t>(size)) == 0, "shorten");
}

void PrivateFile::force() const { require(fsync(descriptor_.get()) == 0, "force"); }

void PrivateFile::force_data() const { require(fdatasync(descriptor_.get()) == 0, "force"); }

void PrivateFile::lock() const {
  struct flock whole{.l_type = F_WRLCK};
  require(fcntl(descriptor_.get(), F_OFD_SETLKW, &whole) == 0, "lock");
}

bool PrivateFile::try_lock() const {
  struct flock whole{.l_type = F_WRLCK};
  if (fcntl(descriptor_.get(), F_OFD_SETLK, &whole) == 0) return true;
  require(errno == ENOLCK || errno == EAGAIN || errno == EACCES, "lock");
  return errno == ENOLCK;  // A file system that has no locks is no reason to do without it.
}

bool PrivateFile::locked_elsewhere() const {
  struct flock whole{.l_type = F_RDLCK};
  require(fcntl(descriptor_.get(), F_OFD_GETLK, &whole) == 0, "test the lock of");
  return whole.l_type != F_UNLCK;
}

void PrivateFile::share_lock() const {
  struct flock whole{.l_type = F_RDLCK};
  require(fcntl(descriptor_.get(), F_OFD_SETLKW, &whole) == 0 || errno == ENOLCK, "lock");
}

bool PrivateFile::shared_elsewhere() const {
  struct flock whole{.l_type = F_WRLCK};
  require(fcntl(descriptor_.get(), F_OFD_GETLK, &whole) == 0, "test the lock of");
  return whole.l_type == F_RDLCK;
}

bool PrivateFile::is_at(const Directory& folder) const {
  struct stat mine{};
  require(fstat(descriptor_.get(), &mine) == 0, "examine");
  const auto found = find_status(folder, path_.filename());
  return found && found->st_dev == mine.st_dev && found->st_ino == mine.st_ino;
}

void PrivateFile::copy_access(const Directory& folder, const std::string& name) const {
  const auto model = find_status(folder, name);
  if (!model) return;
  struct stat mine{};
  require(fstat(descriptor_.get(), &mine) == 0, "examine");
  const bool group_matters = (model->st_mode & S_IRWXG) != 0 || geteuid() == 0;
  if (mine.st_uid != model->st_uid || (mine.st_gid != model->st_gid && group_matters)) {
    require(fchown(descriptor_.get(), model->st_uid, model->st_gid) == 0, "set the owner of");
  }
  if (mine.st_mode != model->st_mode) {
    require(fchmod(descriptor_.get(), model->st_mode & ACCESSPERMS) == 0, "set the mode of");
  }
}

bool PrivateFile::is_frozen() const {
  struct statx status{};
  require(statx(descriptor_.get(), "", AT_EMPTY_PATH, 0, &status) == 0, "examine");
  return (status.stx_attributes & (STATX_ATTR_IMMUTABLE | STATX_ATTR_APPEND)) != 0;
}

void PrivateFile::let_owner_write() const {
  struct stat status{};
  require(fstat(descriptor_.get(), &status) == 0, "examine");
  if ((status.st_mode & S_IWUSR) != 0) return;
  require(fchmod(descriptor_.get(), (status.st_mode & ACCESSPERMS) | S_IWUSR) == 0,
          "set the mode of");
}

void PrivateFile::require(bool succeeded, std::string_view action) const {
  if (!succeeded) throw_disk_error(action, path_);
}

void copy_range(const PrivateFile& from, std::uint64_t begin, std::uint64_t end,
                const PrivateFile& to, std::uint64_t at) {
  std::vector<std::byte> memory(1 << 20);
  for (std::uint64_t offset = begin; offset < end; offset += memory.size()) {
    const auto piece = std::span(memory).first(std::min(memory.size(), end - offset));
    from.read_exactly(piece, offset);
    to.write(text_of(piece), at + offset - begin);
  }
}

bool is_link(const Directory& folder, const std::string& name) {
  const auto found = find_status(folder, name, AT_SYMLINK_NOFOLLOW);
  return found && S_ISLNK(found->st_mode);
}

std::string read_needed_file(const Directory& folder, const std::string& name) {
  if (folder.contains(name)) return PrivateFile(folder, name, O_RDONLY).read();
  throw Corrupt(fmt::format("{} is missing; put back a good copy of the file",
                            (folder.path() / name).string()));
}

void report_unusable(const std::filesystem::path& path, std::string_view why) {
  throw Corrupt(
      fmt::format("cannot use {}: {}; put back a good copy of the file", path.string(), why));
}

void write_draft(const Directory& folder, const std::string& name, std::string_view text) {
  fill_draft(folder, name, [text](const PrivateFile& file) { file.write(text); });
}

void replace_file(const Directory& folder, const std::string& name, std::string_view text) {
  replace_file(folder, name, [text](const PrivateFile& file) { file.write(text); });
}

void replace_file(const Directory& folder, const std::string& name, const FillFile& fill) {
  fill_draft(folder, name, fill);
  commit_draft(folder, name);
}

void commit_draft(const Directory& folder, const std::string& name) {
  try {
    folder.rename(draft_of(name), name);
  } catch (const DiskError&) {
    folder.remove(draft_of(name));
    throw;
  }
  folder.force();
}

}  // namespace strake
