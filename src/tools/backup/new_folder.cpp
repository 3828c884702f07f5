#include "backup/new_folder.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <ranges>
#include <sstream>

#include <fmt/core.h>

#include "folder/errors.hpp"
#include "folder/folder.hpp"
#include "folder/kinds.hpp"

namespace strake::backup {
namespace {

namespace fs = std::filesystem;

// Its lock admits one command. After the heading, it durably lists each name before it is made.
constexpr const char* marker = "unfinished";
constexpr std::string_view heading = "A command of strake has not finished making these:\n";
constexpr auto walk =
    fs::directory_options::follow_directory_symlink | fs::directory_options::skip_permission_denied;

[[noreturn]] void report_not_empty(const Directory& folder, const fs::path& name) {
  throw WrongFolder(fmt::format("{} is not empty: it holds {}; choose a new folder",
                                folder.path().string(), (folder.path() / name).string()));
}

Directory open_made(const fs::path& path) {
  make_folder(path);
  return Directory(path);
}

// Those of the `listed` that are there. Throws if any other file is. A part that has since become
// another database's has a mark with another name.
std::set<std::string> leftovers(const Directory& folder, const std::set<std::string>& listed) {
  std::set<std::string> found;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder.path(), walk)) {
    const std::string name = entry.path().lexically_relative(folder.path());
    if (listed.contains(name) && !entry.is_symlink()) {
      found.insert(name);
    } else if (!entry.is_directory() && name != marker) {  // A folder may be a mount point.
      report_not_empty(folder, name);
    }
  }
  return found;
}

PrivateFile lock_marker(const Directory& folder) {
  const bool found = folder.contains(marker);
  if (!found) std::ignore = leftovers(folder, {});
  PrivateFile file(folder, marker, O_RDWR | (found ? O_NOFOLLOW : O_CREAT | O_EXCL));
  // The test fails where there are no locks, and so no way to tell that a command has ended.
  if ((found && file.locked_elsewhere()) || !file.try_lock() || !file.is_at(folder)) {
    throw WrongFolder(
        fmt::format("{} is not empty: another command is filling it", folder.path().string()));
  }
  return file;
}

std::set<std::string> listed_in(const PrivateFile& list, const Directory& folder) {
  const std::string text = list.read();
  // A power cut may leave the size of the first write without its bytes.
  if (text.find_first_not_of('\0') == std::string::npos) return {};
  if (!text.starts_with(heading)) report_not_empty(folder, marker);
  // The list may outlast the last step.
  if (Folder::is_in(folder) || folder.contains(manifest_name)) return {};
  std::set<std::string> names;
  std::istringstream lines(text.substr(heading.size()));
  for (std::string name; std::getline(lines, name);) names.insert(name);
  return names;
}

// A folder sorts before what it holds, and stays if others have put anything in it. The removals
// are forced, so that no file outlasts the list that names it. Says whether every file has gone.
bool remove_each(const Directory& folder, const std::set<std::string>& names) {
  bool gone = true;
  std::set<std::string> parents;
  for (const std::string& name : std::views::reverse(names)) {
    if (unlinkat(folder.descriptor(), name.c_str(), 0) != 0) {
      gone &= errno == ENOENT || errno == EISDIR;
      unlinkat(folder.descriptor(), name.c_str(), AT_REMOVEDIR);
    }
    parents.insert(fs::path(".") / fs::path(name).parent_path());
  }
  for (const std::string& parent : parents) {
    if (const Descriptor opened = folder.try_open(parent, O_RDONLY)) fsync(opened.get());
  }
  return gone;
}

}  // namespace

NewFolder::NewFolder(const fs::path& path)
    : made_folder_(!fs::is_directory(path)),
      directory_(open_made(path)),
      marker_(lock_marker(directory_)) {
  remove_each(directory_, leftovers(directory_, listed_in(marker_, directory_)));
  std::ignore = leftovers(directory_, {});  // In case any would not go.
  marker_.truncate(0);
}

bool NewFolder::is_unfinished(const Directory& folder) { return folder.contains(marker); }

RecordWriter NewFolder::make_file(const std::string& name, FileKind kind) {
  if (!directory_.contains(name)) expect({name});  // Another's is refused, and must stay.
  return {directory_, name, kind};
}

void NewFolder::expect(const std::vector<std::string>& names) {
  const MutexLock lock(mutex_);
  made_.insert(names.begin(), names.end());
  const bool first = listed_bytes_ == 0;
  std::string lines(first ? heading : "");
  for (const std::string& name : names) lines += name + '\n';
  try {
    marker_.write(lines, listed_bytes_);
    listed_bytes_ += lines.size();
    marker_.force();
    if (first) directory_.force();
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): what is not listed is not removed.
  }
}

void NewFolder::keep() {
  kept_ = true;
  unlinkat(directory_.descriptor(), marker, 0);  // If it stays, listed_in() passes it.
}

NewFolder::~NewFolder() {
  if (kept_ || !remove_each(directory_, made_)) return;
  unlinkat(directory_.descriptor(), marker, 0);
  if (made_folder_) rmdir(path().c_str());
}

void NewDisk::make_folder(const std::string& folder) {
  std::vector<std::string> names;
  if (!directory().contains(folder)) names.push_back(folder);
  for (const std::string& name : Ballast::names()) names.push_back(fs::path(folder) / name);
  folder_.expect(names);
  PosixDisk::make_folder(folder);
}

std::unique_ptr<File> NewDisk::create(const std::string& name) {
  folder_.expect({name});
  return PosixDisk::create(name);
}

bool NewDisk::rename(const std::string& from, const std::string& to) {
  folder_.expect({to});
  return PosixDisk::rename(from, to);
}

}  // namespace strake::backup
