#include "store/disk/directory.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <set>

#include <fmt/format.h>

namespace strake {
namespace {

namespace fs = std::filesystem;

constexpr int directory_flags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;

struct stat status_of(const Directory& directory) {
  struct stat status{};
  if (fstat(directory.descriptor(), &status) != 0) throw_disk_error("examine", directory.path());
  return status;
}

Directory existing(std::optional<Directory> found, const fs::path& path) {
  if (!found) throw_disk_error("open the folder", path, ENOENT);
  return *std::move(found);
}

}  // namespace

void throw_disk_error(std::string_view action, const fs::path& path, int error) {
  const std::string text = fmt::format("cannot {} {}: {}", action, path.string(),
                                       std::generic_category().message(error));
  if (error == EMFILE || error == ENFILE) throw NoDescriptors(text);
  throw DiskError(text);
}

bool is_no_room(int error) { return error == ENOSPC || error == EDQUOT || error == EFBIG; }

Descriptor::~Descriptor() {
  const int error = errno;
  if (number_ >= 0) close(number_);
  errno = error;
}

Directory::Directory(const fs::path& path) : Directory(existing(find(path), path)) {}

Directory::Directory(Descriptor descriptor, fs::path path)
    : descriptor_(std::make_shared<Descriptor>(std::move(descriptor))), path_(std::move(path)) {}

std::optional<Directory> Directory::find_at(int parent, const char* name, fs::path path) {
  Descriptor found(openat(parent, name, directory_flags));
  if (found) return Directory(std::move(found), std::move(path));
  if (errno != ENOENT) throw_disk_error("open the folder", path);
  return std::nullopt;
}

std::optional<Directory> Directory::find(const fs::path& path) {
  return find_at(AT_FDCWD, path.c_str(), path);
}

std::optional<Directory> Directory::find_below(const char* name, fs::path path) const {
  auto found = find_at(descriptor(), name, std::move(path));
  if (found) found->owner_ = owner_;
  return found;
}

std::optional<Directory> Directory::find_child(const std::string& name) const {
  return find_below(name.c_str(), path_ / name);
}

Directory Directory::make_child(const std::string& name) const {
  const fs::path path = path_ / name;
  if (mkdirat(descriptor(), name.c_str(), S_IRWXU) == 0) {
    const Descriptor made(openat(descriptor(), name.c_str(), directory_flags | O_NOFOLLOW));
    if (!made || !give_to_owner(made.get())) throw_disk_error("set the owner of", path);
  } else if (errno != EEXIST) {
    throw_disk_error("make the folder", path);
  }
  force();
  return existing(find_child(name), path);
}

void Directory::remove_child(const std::string& name) const {
  if (const auto child = find_child(name)) {
    for (const std::string& file : child->list()) child->remove(file);
  }
  if (unlinkat(descriptor(), name.c_str(), AT_REMOVEDIR) != 0 && errno != ENOENT) {
    throw_disk_error("remove", path_ / name);
  }
}

Directory Directory::through(const std::string& child) const {
  Directory same = *this;
  same.passage_ = child + "/";
  return same;
}

Directory Directory::reopened() const { return existing(find_below(".", path_), path_); }

Directory Directory::for_owner_of(const std::string& name) const {
  Directory same = *this;
  struct stat status{};
  if (fstatat(descriptor(), name.c_str(), &status, 0) == 0)
    same.owner_ = {status.st_uid, status.st_gid};
  return same;
}

bool Directory::may_act_for_owner() const {
  return !owner_ || geteuid() == 0 || geteuid() == owner_->user;
}

bool Directory::same_as(const Directory& other) const {
  const struct stat mine = status_of(*this);
  const struct stat theirs = status_of(other);
  return mine.st_dev == theirs.st_dev && mine.st_ino == theirs.st_ino;
}

std::vector<std::string> Directory::list() const {
  dirent** entries = nullptr;
  const int count = scandirat(descriptor(), ".", &entries, nullptr, nullptr);
  if (count < 0) throw_disk_error("list", path_);
  const std::unique_ptr<dirent*, decltype(&free)> all(entries, free);
  std::vector<std::string> names;
  for (dirent* entry : std::span(entries, count)) {
    const std::unique_ptr<dirent, decltype(&free)> one(entry, free);
    const std::string_view name = static_cast<const char*>(entry->d_name);
    if (name != "." && name != "..") names.emplace_back(name);
  }
  std::ranges::sort(names);
  return names;
}

bool Directory::contains(const std::string& name) const {
  struct stat status{};
  if (fstatat(descriptor(), name.c_str(), &status, 0) == 0) return true;
  if (errno != ENOENT) throw_disk_error("look for", path_ / name);
  return false;
}

Descriptor Directory::try_open(const std::string& name, int flags) const {
  if (passage_.empty() || (flags & O_ACCMODE) == O_RDONLY) return open_directly(name, flags);
  if ((flags & O_CREAT) != 0 && !contains(name)) {
    Descriptor made = open_directly(passage_ + name, flags);
    return made && rename_directly(passage_ + name, name) ? std::move(made) : Descriptor();
  }
  Descriptor opened = open_directly(name, (flags & O_EXCL) != 0 ? flags : flags & ~O_CREAT);
  if (!opened) return opened;
  // The child is shown to exist afterwards, so it did when the file was opened.
  if (!open_directly(passage_ + name, O_WRONLY | O_CREAT)) return Descriptor();
  return unlinkat(descriptor(), (passage_ + name).c_str(), 0) == 0 ? std::move(opened)
                                                                   : Descriptor();
}

Descriptor Directory::open_directly(const std::string& name, int flags) const {
  const auto open_with = [&](int how) {
    return Descriptor(openat(descriptor(), name.c_str(), how | O_CLOEXEC, S_IRUSR | S_IWUSR));
  };
  if ((flags & O_CREAT) == 0 || geteuid() != 0) return open_with(flags);
  // Only a file that is made here is given away.
  if (Descriptor made = open_with(flags | O_EXCL)) {
    return give_to_owner(made.get()) ? std::move(made) : Descriptor();
  }
  return errno == EEXIST && (flags & O_EXCL) == 0 ? open_with(flags & ~O_CREAT) : Descriptor();
}

Descriptor Directory::open(const std::string& name, int flags) const {
  const fs::path path = path_ / name;
  Descriptor file = try_open(name, flags);
  if (!file) throw_disk_error("open", path);
  return file;
}

// What root makes must stay usable by the user who runs the server.
bool Directory::give_to_owner(int file) const {
  if (geteuid() != 0) return true;
  const struct stat folder = status_of(*this);
  const Owner owner = folder.st_uid == 0 && owner_ ? *owner_ : Owner{folder.st_uid, folder.st_gid};
  return owner.user == 0 || fchown(file, owner.user, owner.group) == 0;
}

bool Directory::rename_directly(const std::string& from, const std::string& to) const {
  return renameat(descriptor(), from.c_str(), descriptor(), to.c_str()) == 0;
}

bool Directory::enter_passage(const std::string& name) const {
  return passage_.empty() || rename_directly(name, passage_ + name);
}

bool Directory::try_rename(const std::string& from, const std::string& to) const {
  if (enter_passage(from) && rename_directly(passage_ + from, to)) return true;
  if (!is_no_room(errno)) throw_disk_error("rename", path_ / from);
  return false;
}

void Directory::rename(const std::string& from, const std::string& to) const {
  if (!try_rename(from, to)) throw_disk_error("rename", path_ / from, ENOSPC);
}

bool Directory::remove(const std::string& name) const {
  if (enter_passage(name) && unlinkat(descriptor(), (passage_ + name).c_str(), 0) == 0) return true;
  if (errno != ENOENT) throw_disk_error("remove", path_ / name);
  return false;
}

void Directory::force() const {
  if (fsync(descriptor()) != 0) throw_disk_error("force", path_);
}

void Directory::force_path() const {
  std::set<fs::path> above;
  std::error_code ignored;
  // The first has the links on the way, and the second what they lead to.
  for (fs::path path : {fs::absolute(path_, ignored), fs::canonical(path_, ignored)}) {
    while (path.has_relative_path()) above.insert(path = path.parent_path());
  }
  for (const fs::path& path : above) {
    // One that this user may not read, or that cannot be written, has no name of theirs.
    const Descriptor folder(::open(path.c_str(), directory_flags));
    if (folder && fsync(folder.get()) != 0 && errno != EINVAL && errno != EROFS) {
      throw_disk_error("force", path);
    }
  }
}

std::uint64_t Directory::free_bytes() const {
  struct statvfs status{};
  if (fstatvfs(descriptor(), &status) != 0) throw_disk_error("examine", path_);
  return std::uint64_t{status.f_bavail} * status.f_frsize;
}

}  // namespace strake
