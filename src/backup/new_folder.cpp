#include "backup/new_folder.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <ranges>

#include <fmt/core.h>

#include "folder/errors.hpp"
#include "folder/folder.hpp"

namespace strake::backup {
namespace {

namespace fs = std::filesystem;

// Only one command can make it, so no command tidies another's work away.
constexpr const char* marker = "unfinished";
constexpr auto walk =
    fs::directory_options::follow_directory_symlink | fs::directory_options::skip_permission_denied;

Directory open_empty(const fs::path& path) {
  make_folder(path);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path, walk)) {
    if (entry.is_directory()) continue;  // Such as a mount point.
    throw WrongFolder(fmt::format("{} is not empty: it holds {}; choose a new folder",
                                  path.string(), entry.path().string()));
  }
  return Directory(path);
}

}  // namespace

NewFolder::NewFolder(const fs::path& path)
    : made_folder_(!fs::is_directory(path)), directory_(open_empty(path)) {
  const PrivateFile claim(directory_, marker, O_WRONLY | O_CREAT | O_EXCL);
}

RecordWriter NewFolder::make_file(const std::string& name, FileKind kind) {
  RecordWriter file(directory_, name, kind);
  note(name);
  return file;
}

void NewFolder::note(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  made_.insert(name);
}

void NewFolder::keep() {
  kept_ = true;
  directory_.remove(marker);
}

NewFolder::~NewFolder() {
  if (kept_) return;
  // A folder sorts before what it holds, and stays if others have put anything in it.
  for (const std::string& name : std::views::reverse(made_)) {
    if (unlinkat(directory_.descriptor(), name.c_str(), 0) != 0) {
      unlinkat(directory_.descriptor(), name.c_str(), AT_REMOVEDIR);
    }
  }
  unlinkat(directory_.descriptor(), marker, 0);
  if (made_folder_) rmdir(path().c_str());
}

void NewDisk::make_folder(const std::string& folder) {
  if (!directory().contains(folder)) folder_.note(folder);
  PosixDisk::make_folder(folder);
  for (const std::string& name : Ballast::names()) folder_.note(fs::path(folder) / name);
}

std::unique_ptr<File> NewDisk::create(const std::string& name) {
  auto file = PosixDisk::create(name);
  if (file) folder_.note(name);
  return file;
}

bool NewDisk::rename(const std::string& from, const std::string& to) {
  const bool renamed = PosixDisk::rename(from, to);
  if (renamed) folder_.note(to);
  return renamed;
}

}  // namespace strake::backup
