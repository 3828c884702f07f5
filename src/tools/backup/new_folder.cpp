#include "backup/new_folder.hpp"

#include <fcntl.h>

#include <algorithm>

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

}  // namespace

NewFolder::NewFolder(fs::path path) : path_(std::move(path)) {
  if (fs::is_directory(path_)) found_.push_back(path_);
  make_folder(path_);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path_, walk)) {
    if (!entry.is_directory()) {
      throw WrongFolder(fmt::format("{} is not empty: it holds {}; choose a new folder",
                                    path_.string(), entry.path().string()));
    }
    found_.push_back(entry.path());
  }
  const PrivateFile claim(path_ / marker, O_WRONLY | O_CREAT | O_EXCL);
}

void NewFolder::keep() {
  kept_ = true;
  fs::remove(path_ / marker);
}

NewFolder::~NewFolder() {
  if (kept_) return;
  std::error_code ignored;
  const auto is_ours = [&](const fs::path& path) { return std::ranges::count(found_, path) == 0; };
  for (const fs::path& folder : found_) {
    for (fs::directory_iterator entry(folder, ignored), end; entry != end;
         entry.increment(ignored)) {
      if (is_ours(*entry)) fs::remove_all(*entry, ignored);
    }
  }
  if (is_ours(path_)) fs::remove_all(path_, ignored);
}

}  // namespace strake::backup
