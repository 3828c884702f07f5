#include "store/disk/ballast.hpp"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>

#include "store/disk/frame.hpp"

namespace strake {
namespace {

// Each is a file, since a full btrfs may have room to remove one but not to shorten it.
constexpr unsigned pieces = 32;
constexpr std::uint64_t piece_bytes = 2 << 20;
constexpr std::uint64_t plenty = 16 << 20;
constexpr Duration between_looks = std::chrono::seconds(1);

std::string name_of(unsigned piece) { return Ballast::prefix + std::to_string(piece); }

// With a snapshot, in which case giving it up would free nothing.
bool is_shared(const Descriptor& file) {
  alignas(fiemap) std::array<std::byte, sizeof(fiemap) + sizeof(fiemap_extent)> memory{};
  store(memory.data(), fiemap{.fm_length = FIEMAP_MAX_OFFSET, .fm_extent_count = 1});
  if (!file || ioctl(file.get(), FS_IOC_FIEMAP, memory.data()) != 0) return false;
  return (load<fiemap_extent>(&memory[sizeof(fiemap)]).fe_flags & FIEMAP_EXTENT_SHARED) != 0;
}

}  // namespace

bool Ballast::needed_in(const Directory& folder) {
  struct statfs system{};
  if (fstatfs(folder.descriptor(), &system) != 0) return false;
  const auto type = static_cast<std::uint32_t>(system.f_type);
  return type == BTRFS_SUPER_MAGIC || type == XFS_SUPER_MAGIC;
}

std::vector<std::string> Ballast::names() {
  std::vector<std::string> all(pieces);
  for (unsigned piece = 0; piece < pieces; ++piece) all[piece] = name_of(piece);
  return all;
}

Ballast::Ballast(Directory folder)
    : folder_(std::move(folder)),
      used_(folder_.contains(name_of(0)) && !folder_.contains(name_of(pieces - 1))) {}

// The first piece stays, to show the next run that the others have been used.
bool Ballast::give_way() {
  const MutexLock lock(mutex_);
  for (unsigned piece = pieces - 1; piece > 0 && !write_lost_; --piece) {
    if (!folder_.remove(name_of(piece))) continue;
    used_ = true;
    whole_ = false;
    // Only then can the space be used again. It reports a lost write of any file, but only once.
    write_lost_ = syncfs(folder_.descriptor()) != 0;
    return !write_lost_;
  }
  return false;
}

void Ballast::restore() {
  if (!mutex_.try_lock()) return;
  const MutexLock lock(mutex_, std::adopt_lock);
  const Time now = LeaseClock::now();
  if (looked_ && now - *looked_ < between_looks) return;
  looked_ = now;
  const bool shared = is_shared(folder_.try_open(name_of(0), O_RDONLY));
  if (whole_ && !shared) return;
  std::uint64_t lacking = 0;
  for (unsigned piece = 0; piece < pieces; ++piece) {
    if (shared || !folder_.contains(name_of(piece))) lacking += piece_bytes;
  }
  if (folder_.free_bytes() < lacking + plenty) return;
  // Every piece, since a copy of one may be a hole.
  for (unsigned piece = 0; piece < pieces; ++piece) {
    const Descriptor file =
        folder_.try_open(name_of(piece), O_RDWR | O_CREAT | (shared ? O_TRUNC : 0));
    whole_ = file && fallocate(file.get(), 0, 0, piece_bytes) == 0;
    if (!whole_) return;
  }
  used_ = false;
}

}  // namespace strake
