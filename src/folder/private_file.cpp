#include "folder/private_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace strake {

PrivateFile::PrivateFile(const Directory& folder, const std::string& name, int flags)
    : path_(folder.path() / name), descriptor_(folder.open(name, flags)) {}

PrivateFile::PrivateFile(const std::filesystem::path& path, int flags)
    : PrivateFile(Directory(path.has_parent_path() ? path.parent_path() : "."), path.filename(),
                  flags) {}

std::string PrivateFile::read() const {
  std::string text(size(), '\0');
  text.resize(read(std::as_writable_bytes(std::span(text)), 0));
  return text;
}

std::size_t PrivateFile::read(std::span<std::byte> into, std::uint64_t offset) const {
  const ssize_t size =
      pread(descriptor_.get(), into.data(), into.size(), static_cast<off_t>(offset));
  require(size >= 0, "read");
  return size;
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
  require(sync_file_range(descriptor_.get(), 0, 0, SYNC_FILE_RANGE_WRITE) == 0, "write");
  if (settled <= 0) return;
  require(sync_file_range(descriptor_.get(), 0, settled, SYNC_FILE_RANGE_WAIT_BEFORE) == 0,
          "write");
  posix_fadvise(descriptor_.get(), 0, settled, POSIX_FADV_DONTNEED);
}

void PrivateFile::truncate(std::uint64_t size) const {
  require(ftruncate(descriptor_.get(), static_cast<off_t>(size)) == 0, "shorten");
}

void PrivateFile::force() const { require(fsync(descriptor_.get()) == 0, "force"); }

void PrivateFile::lock() const {
  struct flock whole{.l_type = F_WRLCK};
  require(fcntl(descriptor_.get(), F_OFD_SETLKW, &whole) == 0, "lock");
}

bool PrivateFile::locked_elsewhere() const {
  struct flock whole{.l_type = F_RDLCK};
  require(fcntl(descriptor_.get(), F_OFD_GETLK, &whole) == 0, "test the lock of");
  return whole.l_type != F_UNLCK;
}

void PrivateFile::require(bool succeeded, std::string_view action) const {
  if (!succeeded) throw_disk_error(action, path_);
}

void force_folder(const std::filesystem::path& path) { Directory(path).force(); }

void replace_file(const Directory& folder, const std::string& name, std::string_view text) {
  const std::string draft = name + ".new";
  folder.remove(draft);  // A crash may have left one.
  const PrivateFile file(folder, draft, O_WRONLY | O_CREAT | O_EXCL);
  file.write(text);
  file.force();
  folder.rename(draft, name);
  folder.force();
}

}  // namespace strake
