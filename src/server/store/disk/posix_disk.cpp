#include "store/disk/posix_disk.hpp"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include <fmt/format.h>

#include "store/disk/fingerprint.hpp"
#include "store/disk/posix_file.hpp"

namespace strake {
namespace {

std::string folder_of(const std::string& name) { return name.substr(0, name.find('/')); }
std::string file_of(const std::string& name) { return name.substr(name.find('/') + 1); }

void lock(const Directory& folder) {
  if (flock(folder.descriptor(), LOCK_EX | LOCK_NB) == 0) return;
  if (errno != EWOULDBLOCK) throw_disk_error("lock", folder.path());
  throw FolderInUse(
      fmt::format("{} is in use by another server. Stop that one first", folder.path().string()));
}

dev_t device_of(const Directory& folder) {
  struct stat status{};
  if (fstat(folder.descriptor(), &status) != 0) throw_disk_error("examine", folder.path());
  return status.st_dev;
}

// Asks btrfs to overwrite an empty file in place. Other file systems refuse.
void avoid_copy_on_write(const Descriptor& file) {
  int flags = 0;
  if (ioctl(file.get(), FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_NOCOW_FL;
  ioctl(file.get(), FS_IOC_SETFLAGS, &flags);
}

}  // namespace

// A descriptor of its own, since the lock lasts as long as that does.
PosixDisk::PosixDisk(const Directory& folder, Access access)
    : root_(folder.reopened()), access_(access) {
  if (access_ != Access::peek) lock(root_);
  for (const char* name : store_folders) {
    if (const auto found = root_.find_child(name)) hold(name, *found);
  }
}

void PosixDisk::hold(const std::string& name, const Directory& folder) {
  if (access_ == Access::peek) {
    folders_.emplace(name, folder);
    return;
  }
  const auto is_it = [&](const auto& held) { return held.second.same_as(folder); };
  if (!folder.same_as(root_) && std::ranges::none_of(folders_, is_it)) lock(folder);
  folders_.emplace(name, folder);
  if (Ballast::needed_in(folder)) {
    const auto beside = std::ranges::find_if(ballasts_, [&](const auto& other) {
      return device_of(held(other.first)) == device_of(folder);
    });
    ballasts_[name] =
        beside != ballasts_.end() ? beside->second : std::make_shared<Ballast>(folder);
  }
  for (const std::string& file : folder.list()) {
    // One that cannot be opened is either not the store's, or reported when it is needed.
    if (const Descriptor found = folder.try_open(file, O_RDWR | O_NONBLOCK)) {
      forget_cached(found, folder.path() / file);
    }
  }
}

const Directory* PosixDisk::find(const std::string& name) const {
  const auto found = folders_.find(folder_of(name));
  return found == folders_.end() ? nullptr : &found->second;
}

const Directory& PosixDisk::held(const std::string& name) const {
  const Directory* folder = find(name);
  if (folder == nullptr) throw_disk_error("open the folder", path(folder_of(name)), ENOENT);
  return *folder;
}

void PosixDisk::make_folder(const std::string& folder) {
  if (find(folder) == nullptr) hold(folder, root_.make_child(folder));
  if (!lies_inside(folder)) held(folder).force_path();
}

std::vector<std::string> PosixDisk::list(const std::string& folder) {
  if (find(folder) == nullptr) return {};
  std::vector<std::string> names = held(folder).list();
  std::erase_if(names, [](const std::string& name) { return name.starts_with(Ballast::prefix); });
  for (std::string& name : names) name.insert(0, folder + "/");
  return names;
}

std::unique_ptr<File> PosixDisk::open(const std::string& name) {
  if (find(name) == nullptr) return nullptr;
  Descriptor file =
      held(name).try_open(file_of(name), access_ == Access::write ? O_RDWR : O_RDONLY);
  if (file) return posix_file(std::move(file), path(name), ballast_for(name));
  if (const int error = errno; error != ENOENT) throw_disk_error("open", path(name), error);
  return nullptr;
}

std::unique_ptr<File> PosixDisk::create(const std::string& name) {
  held(name).remove(file_of(name));  // What a crash left may be another user's.
  Descriptor file = held(name).try_open(file_of(name), O_RDWR | O_CREAT | O_EXCL);
  if (file && ballast_for(name)) avoid_copy_on_write(file);
  if (file) return posix_file(std::move(file), path(name), ballast_for(name));
  if (const int error = errno; !is_no_room(error)) throw_disk_error("create", path(name), error);
  return nullptr;
}

bool PosixDisk::rename(const std::string& from, const std::string& to) {
  return held(from).try_rename(file_of(from), file_of(to));
}

void PosixDisk::remove(const std::string& name) {
  if (!held(name).remove(file_of(name))) throw_disk_error("remove", path(name), ENOENT);
}

void PosixDisk::force_folder(const std::string& folder) {
  const Directory& it = held(folder);
  if (with_room(ballast_for(folder), [&] { return fsync(it.descriptor()); }) != 0) {
    throw_disk_error("force", it.path());
  }
}

std::uint64_t PosixDisk::free_bytes(const std::string& folder) { return held(folder).free_bytes(); }

std::uint64_t PosixDisk::fingerprint(const std::string& name) {
  if (name.empty()) return strake::fingerprint(root_.descriptor(), root_.path());
  if (name == folder_of(name)) return strake::fingerprint(held(name).descriptor(), path(name));
  return strake::fingerprint(held(name).open(file_of(name), O_RDONLY).get(), path(name));
}

std::optional<std::string> PosixDisk::displaced_folder() {
  for (const auto& [name, folder] : folders_) {
    try {
      const auto found = root_.find_child(name);
      if (!found || !found->same_as(folder)) return name;
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): that shows nothing.
    }
  }
  return std::nullopt;
}

bool PosixDisk::lies_inside(const std::string& name) {
  return name == folder_of(name) ? is_only_name(root_, name)
                                 : is_only_name(held(name), file_of(name));
}

std::shared_ptr<Ballast> PosixDisk::ballast_for(const std::string& name) const {
  const auto found = ballasts_.find(folder_of(name));
  return found == ballasts_.end() ? nullptr : found->second;
}

bool PosixDisk::overwrites_lack_room() const {
  return std::ranges::any_of(ballasts_, [](const auto& each) { return each.second->used(); });
}

void PosixDisk::restore_room_for_overwrites() {
  for (const auto& [folder, ballast] : ballasts_) ballast->restore();
}

std::string PosixDisk::path(const std::string& name) const { return root_.path() / name; }

std::chrono::system_clock::time_point PosixDisk::now() const {
  return std::chrono::system_clock::now();
}

std::uint64_t PosixDisk::random() {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>()(source);
}

}  // namespace strake
