#include "store/disk/fingerprint.hpp"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

#include "store/disk/frame.hpp"

namespace strake {
namespace {

struct statx examine(int at, const char* name, int flags, const std::filesystem::path& path) {
  struct statx status{};
  if (statx(at, name, flags, STATX_TYPE | STATX_NLINK | STATX_INO | STATX_BTIME, &status) != 0) {
    throw_disk_error("examine", path);
  }
  return status;
}

// These may number their files afresh at each mount.
bool renumbers(int file, const std::filesystem::path& path) {
  constexpr std::array<std::uint32_t, 6> kinds = {OVERLAYFS_SUPER_MAGIC, FUSE_SUPER_MAGIC,
                                                  MSDOS_SUPER_MAGIC,     EXFAT_SUPER_MAGIC,
                                                  CIFS_SUPER_MAGIC,      SMB2_SUPER_MAGIC};
  struct statfs system{};
  if (fstatfs(file, &system) != 0) throw_disk_error("examine", path);
  return std::ranges::count(kinds, static_cast<std::uint32_t>(system.f_type)) > 0;
}

}  // namespace

// An inode's number alone would not do, since a removed file's goes to the next that is made.
std::uint64_t fingerprint(int file, const std::filesystem::path& path) {
  const struct statx status = examine(file, "", AT_EMPTY_PATH, path);
  std::array<std::uint64_t, 3> facts{};
  const bool numbered = !renumbers(file, path);
  if (numbered) facts[0] = status.stx_ino;
  if ((status.stx_mask & STATX_BTIME) != 0 && status.stx_btime.tv_sec != 0) {
    facts[1] = status.stx_btime.tv_sec;
    facts[2] = status.stx_btime.tv_nsec;
  } else if (long generation = 0; numbered && ioctl(file, FS_IOC_GETVERSION, &generation) == 0) {
    facts[1] = generation;
  }
  return storage::checksum(std::as_bytes(std::span(facts)), 0);
}

bool is_only_name(const Directory& parent, const std::string& name) {
  const auto above = examine(parent.descriptor(), "", AT_EMPTY_PATH, parent.path());
  const auto it =
      examine(parent.descriptor(), name.c_str(), AT_SYMLINK_NOFOLLOW, parent.path() / name);
  if (S_ISREG(it.stx_mode)) return it.stx_nlink <= 1;
  return S_ISDIR(it.stx_mode) && (it.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 &&
         it.stx_dev_major == above.stx_dev_major && it.stx_dev_minor == above.stx_dev_minor;
}

}  // namespace strake
