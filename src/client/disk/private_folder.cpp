#include "disk/private_folder.hpp"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include <fmt/format.h>
#include <strake/errors.hpp>

namespace strake::disk {
namespace {

namespace fs = std::filesystem;

class NotOurs : public std::system_error {
 public:
  NotOurs() : std::system_error(std::make_error_code(std::errc::permission_denied)) {}
};

[[noreturn]] void throw_errno() { throw std::system_error(errno, std::generic_category()); }

void make_folders(const fs::path& path) {
  fs::path so_far;
  for (const fs::path& part : path) {
    so_far /= part;
    if (mkdir(so_far.c_str(), S_IRWXU) != 0 && errno != EEXIST) throw_errno();
  }
}

}  // namespace

PrivateFolder::PrivateFolder(const fs::path& parent) {
  if (parent.native().find('\0') != std::string::npos) {
    throw Misuse("Options::cache_folder has a zero byte in it");
  }
  // The program may change its directory later.
  std::error_code lost;
  path_ = fs::absolute(parent, lost) / fmt::format("strake-{}", geteuid());
  if (lost) throw Misuse("Options::cache_folder is relative to a directory that is gone");
  try {
    secure();
  } catch (const NotOurs&) {
    throw Misuse(
        fmt::format("{:?} is not a folder of this user's; remove it, or choose another "
                    "Options::cache_folder",
                    path_.native()));
  } catch (const std::system_error& error) {
    // Anything else, such as a full disk, may pass, and until then only leaves the cache empty.
    if (error.code() != std::errc::not_a_directory &&
        error.code() != std::errc::filename_too_long) {
      return;
    }
    throw Misuse(fmt::format("Options::cache_folder cannot be {:?}: {}", parent.native(),
                             error.code().message()));
  }
}

void PrivateFolder::secure() const {
  struct stat status{};
  if (lstat(path_.c_str(), &status) != 0) {
    make_folders(path_);
    if (lstat(path_.c_str(), &status) != 0) throw_errno();
  }
  if (!S_ISDIR(status.st_mode) || status.st_uid != geteuid()) throw NotOurs();
  if ((status.st_mode & ACCESSPERMS) != S_IRWXU && chmod(path_.c_str(), S_IRWXU) != 0) {
    throw_errno();
  }
}

bool PrivateFolder::is_remote() const {
  constexpr std::array<std::uint32_t, 10> remote{
      NFS_SUPER_MAGIC, SMB_SUPER_MAGIC,  CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC, AFS_SUPER_MAGIC,
      AFS_FS_MAGIC,    CEPH_SUPER_MAGIC, FUSE_SUPER_MAGIC, V9FS_MAGIC,       OCFS2_SUPER_MAGIC};
  struct statfs status{};
  return statfs(path_.c_str(), &status) == 0 &&
         std::ranges::count(remote, static_cast<std::uint32_t>(status.f_type)) > 0;
}

}  // namespace strake::disk
