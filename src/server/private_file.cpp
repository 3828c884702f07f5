#include "server/private_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include <fmt/core.h>

#include "store/disk.hpp"

namespace strake::server {
namespace {

[[noreturn]] void fail(std::string_view action, const std::filesystem::path& path) {
  const std::string reason = std::generic_category().message(errno);
  throw DiskError(fmt::format("cannot {} {}: {}", action, path.string(), reason));
}

// A file that root makes must stay readable by the user who runs the server.
void give_to_folder_owner(const std::filesystem::path& path) {
  struct stat folder{};
  if (geteuid() != 0) return;
  if (stat(path.parent_path().c_str(), &folder) != 0 ||
      lchown(path.c_str(), folder.st_uid, folder.st_gid) != 0) {
    fail("set the owner of", path);
  }
}

}  // namespace

PrivateFile::PrivateFile(std::filesystem::path path, int flags)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), flags | O_CLOEXEC, 0600)) {
  require(descriptor_ >= 0, "open");
}

PrivateFile::~PrivateFile() { close(descriptor_); }

std::string PrivateFile::read() const {
  struct stat status{};
  require(fstat(descriptor_, &status) == 0, "read");
  std::string text(status.st_size, '\0');
  const ssize_t size = pread(descriptor_, text.data(), text.size(), 0);
  require(size >= 0, "read");
  text.resize(size);
  return text;
}

void PrivateFile::write(std::string_view text) const {
  for (std::size_t done = 0; done < text.size();) {
    const ssize_t size =
        pwrite(descriptor_, text.data() + done, text.size() - done, static_cast<off_t>(done));
    require(size > 0, "write");
    done += size;
  }
}

void PrivateFile::force() const { require(fsync(descriptor_) == 0, "force"); }

void PrivateFile::lock() const {
  struct flock whole{.l_type = F_WRLCK};
  require(fcntl(descriptor_, F_OFD_SETLKW, &whole) == 0, "lock");
}

bool PrivateFile::locked_elsewhere() const {
  struct flock whole{.l_type = F_RDLCK};
  require(fcntl(descriptor_, F_OFD_GETLK, &whole) == 0, "test the lock of");
  return whole.l_type != F_UNLCK;
}

void PrivateFile::require(bool succeeded, std::string_view action) const {
  if (!succeeded) fail(action, path_);
}

void replace_file(const std::filesystem::path& path, std::string_view text) {
  auto draft = path;
  draft += ".new";
  unlink(draft.c_str());  // A crash may have left one.
  const PrivateFile file(draft, O_WRONLY | O_CREAT | O_EXCL);
  give_to_folder_owner(draft);
  file.write(text);
  file.force();
  if (std::rename(draft.c_str(), path.c_str()) != 0) fail("replace", path);
  PrivateFile(path.parent_path(), O_RDONLY | O_DIRECTORY).force();
}

}  // namespace strake::server
