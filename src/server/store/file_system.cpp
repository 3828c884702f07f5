#include "store/file_system.hpp"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include <fmt/core.h>

#include "store/disk.hpp"

namespace strake {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::pair<std::uint32_t, const char*>, 3> copying_on_write = {
    {{BTRFS_SUPER_MAGIC, "btrfs"}, {0x2fc12fc1, "ZFS"}, {0xca451a4e, "bcachefs"}}};

[[noreturn]] void report_errno(std::string_view action, const fs::path& path) {
  const std::string reason = std::generic_category().message(errno);
  throw DiskError(fmt::format("cannot {} {}: {}", action, path.string(), reason));
}

// The first run of the file's blocks at or after `offset`.
std::optional<fiemap_extent> extent_from(int file, std::uint64_t offset, const fs::path& path) {
  alignas(fiemap) std::array<std::byte, sizeof(fiemap) + sizeof(fiemap_extent)> memory{};
  auto* map = reinterpret_cast<fiemap*>(memory.data());
  map->fm_start = offset;
  map->fm_length = FIEMAP_MAX_OFFSET - offset;
  map->fm_extent_count = 1;
  if (ioctl(file, FS_IOC_FIEMAP, map) != 0) report_errno("examine", path);
  return map->fm_mapped_extents > 0 ? std::optional(map->fm_extents[0]) : std::nullopt;
}

void unshare_blocks(const fs::path& path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> stream(std::fopen(path.c_str(), "r+e"), std::fclose);
  if (!stream) report_errno("open", path);
  const int file = fileno(stream.get());
  for (std::uint64_t offset = 0; const auto extent = extent_from(file, offset, path);) {
    offset = extent->fe_logical + extent->fe_length;
    if ((extent->fe_flags & FIEMAP_EXTENT_SHARED) == 0 ||
        fallocate(file, FALLOC_FL_UNSHARE_RANGE | FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(extent->fe_logical),
                  static_cast<off_t>(extent->fe_length)) == 0) {
      continue;
    }
    if (errno != ENOSPC && errno != EDQUOT) report_errno("copy the blocks of", path);
    throw StorageFull(
        fmt::format("{} shares its blocks with a copy (an XFS reflink), and there is no room to "
                    "part them. Remove the copy, or free some space",
                    path.string()));
  }
}

}  // namespace

void require_overwriting_in_place(const fs::path& database) {
  for (const char* part : {"log", "pages", "state"}) {
    const bool made = fs::exists(database / part);
    const fs::path folder = made ? database / part : database;
    struct statfs system{};
    if (statfs(folder.c_str(), &system) != 0) report_errno("examine", folder);
    for (const auto& [type, name] : copying_on_write) {
      if (static_cast<std::uint32_t>(system.f_type) != type) continue;
      throw DiskError(
          fmt::format("{} is on {}, which needs free space even to overwrite a file, so a full "
                      "disk would stop the server. Keep the database on ext4 or XFS",
                      folder.string(), name));
    }
    if (!made || system.f_type != XFS_SUPER_MAGIC) continue;
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      if (entry.is_regular_file()) unshare_blocks(entry.path());
    }
  }
}

void give_to_folder_owner(const fs::path& path) {
  if (geteuid() != 0) return;
  struct stat folder{};
  struct stat made{};
  if (stat(fs::absolute(path).parent_path().c_str(), &folder) != 0 ||
      lstat(path.c_str(), &made) != 0 ||
      (made.st_uid == 0 && folder.st_uid != 0 &&
       lchown(path.c_str(), folder.st_uid, folder.st_gid) != 0)) {
    report_errno("set the owner of", path);
  }
}

}  // namespace strake
