#include "sim/seeds/frail_folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <ranges>

#include "base/check.hpp"
#include "store/disk/frame.hpp"

namespace strake::sim {
namespace {

namespace fs = std::filesystem;

constexpr const char* open_files = "/proc/self/fd";

struct stat status_of(int descriptor) {
  struct stat status{};
  check(fstat(descriptor, &status) == 0, "an open file can be examined");
  return status;
}

}  // namespace

FrailFolder::FrailFolder(Dice& dice) : dice_(dice) {
  std::string name = "/dev/shm/strake-sim-XXXXXX";
  check(mkdtemp(name.data()) != nullptr, "the simulator can make a folder");
  path_ = fs::canonical(name);
  check(std::exchange(current, this) == nullptr, "one frail folder exists at a time");
}

FrailFolder::~FrailFolder() {
  current = nullptr;
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

FrailFolder::Node& FrailFolder::node_of(int descriptor) {
  const ino_t number = status_of(descriptor).st_ino;
  if (!nodes_.contains(number)) {
    nodes_.emplace(number, Node{{Directory(open_files), std::to_string(descriptor), O_RDONLY}});
  }
  return nodes_.at(number);
}

FrailFolder::Names FrailFolder::names_in(const fs::path& folder) {
  Names names;
  const Directory directory(folder);
  for (const std::string& name : directory.list()) {
    if (fs::is_directory(folder / name)) continue;
    names[name] = &node_of(directory.open(name, O_RDONLY).get());
  }
  return names;
}

bool FrailFolder::on_write(int descriptor, std::uint64_t offset, std::uint64_t size) {
  if (before && before({SimDisk::Operation::Kind::write, "archive"})) return false;
  Node& node = node_of(descriptor);
  if (node.unwritable) return false;
  if ((fcntl(descriptor, F_GETFL) & O_APPEND) != 0) offset = node.file.size();  // As on Linux.
  for (auto at = storage::round_down(offset); at < offset + size; at += block_size) {
    node.dirty.insert(at);
  }
  return true;
}

bool FrailFolder::on_force(int descriptor) {
  const bool works = !before || !before({SimDisk::Operation::Kind::force, "archive"});
  if (S_ISDIR(status_of(descriptor).st_mode)) {
    const fs::path folder = fs::read_symlink(fs::path(open_files) / std::to_string(descriptor));
    if (works) durable_names_[folder] = names_in(folder);
    return works;
  }
  // As on Linux, blocks whose force has failed can still be read, and no later force writes them.
  Node& node = node_of(descriptor);
  if (works) node.durable.resize(node.file.size());
  const auto durable = std::as_writable_bytes(std::span(node.durable));
  inspecting_ = true;
  for (const std::uint64_t at : std::exchange(node.dirty, {})) {
    if (at >= durable.size() || (!works && dice_.percent(50))) continue;
    std::ignore =
        node.file.read(durable.subspan(at, std::min(block_size, durable.size() - at)), at);
  }
  inspecting_ = false;
  return works;
}

std::string FrailFolder::remains_of(const Node& node) {
  const std::string newest = node.file.read();
  std::string left = node.durable;
  if (dice_.percent(60)) {
    left.resize(newest.size());
  } else if (newest.size() > left.size() && dice_.percent(50)) {
    left.resize(
        std::max(left.size(), storage::round_down(dice_.between(left.size(), newest.size()))));
  }
  for (const std::uint64_t at : node.dirty) {
    const std::size_t end = std::min({at + block_size, left.size(), newest.size()});
    if (at >= end || dice_.percent(30)) continue;
    left.replace(at, end - at, newest, at, end - at);
    if (dice_.percent(15)) left[dice_.between(at, end - 1)] ^= '\x55';
  }
  return left;
}

void FrailFolder::cut_power() {
  std::set<fs::path> folders;
  for (const auto& entry : fs::recursive_directory_iterator(path_)) {
    if (entry.is_directory()) folders.insert(entry.path());
  }
  const auto hook = std::exchange(before, nullptr);
  const auto read_hook = std::exchange(before_read, nullptr);
  for (const fs::path& folder : folders) {
    Names newest = names_in(folder);
    Names durable = durable_names_[folder];
    for (const auto& [name, node] : newest) durable.emplace(name, nullptr);
    const Directory directory(folder);
    for (const auto& [name, old] : durable) {
      const Node* node = dice_.percent(50) ? old : newest[name];
      directory.remove(name);
      if (node == nullptr) continue;
      const PrivateFile file(directory, name, O_WRONLY | O_CREAT);
      file.write(remains_of(*node));
      file.force();
    }
    directory.force();
  }
  std::erase_if(nodes_, [&](const auto& entry) {
    return std::ranges::none_of(std::views::join(std::views::values(durable_names_)),
                                [&](const auto& name) { return name.second == &entry.second; });
  });
  before = hook;
  before_read = read_hook;
}

}  // namespace strake::sim

using strake::sim::FrailFolder;

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" {

ssize_t __real_pwrite(int file, const void* from, std::size_t size, off_t offset);
int __real_fsync(int file);
ssize_t __real_pread(int file, void* into, std::size_t size, off_t offset);

ssize_t __wrap_pread(int file, void* into, std::size_t size, off_t offset) {
  if (FrailFolder::current == nullptr || FrailFolder::current->on_read()) {
    return __real_pread(file, into, size, offset);
  }
  errno = EIO;
  return -1;
}

ssize_t __wrap_pwrite(int file, const void* from, std::size_t size, off_t offset) {
  if (FrailFolder::current == nullptr || FrailFolder::current->on_write(file, offset, size)) {
    return __real_pwrite(file, from, size, offset);
  }
  errno = EIO;
  return -1;
}

int __wrap_fsync(int file) {
  if (FrailFolder::current == nullptr) return __real_fsync(file);
  if (FrailFolder::current->on_force(file)) return 0;
  errno = EIO;
  return -1;
}

int __wrap_fdatasync(int file) { return __wrap_fsync(file); }
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
