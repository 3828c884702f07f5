#include "folder/home_mark.hpp"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <mutex>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "folder/private_file.hpp"
#include "net/crypto.hpp"
#include "net/threads.hpp"
#include "store/disk.hpp"
#include "store/frame.hpp"

namespace strake {
namespace {

namespace fs = std::filesystem;

// Written after the first mark. A copy of a running server's folder may miss the mark itself.
constexpr const char* marked_file = "home";
constexpr std::string_view mark_prefix = "home-";
constexpr std::array store_folders = {"state", "log", "pages"};
constexpr auto renaming_period = std::chrono::seconds(1);

// Tells apart the files that have had one inode number. Zero if the file system does not say.
long generation_of(const fs::path& path) {
  long generation = 0;
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  ioctl(file, FS_IOC_GETVERSION, &generation);
  close(file);
  return generation;
}

// The device's number is left out, since it may change at any mount.
std::string identity_of(const fs::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    throw DiskError(fmt::format("cannot examine {}: {}", path.string(),
                                std::generic_category().message(errno)));
  }
  if ((status.stx_mask & STATX_BTIME) == 0) {
    return fmt::format("{} {};", status.stx_ino, generation_of(path));
  }
  return fmt::format("{} {}.{};", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

// How the name of `mark` begins, if it is true.
std::string true_stem(const fs::path& mark) {
  std::string identities = identity_of(mark);
  for (const char* name : store_folders) identities += identity_of(mark.parent_path() / name);
  return fmt::format("{}{:016x}-", mark_prefix,
                     storage::checksum(std::as_bytes(std::span(identities)), 0));
}

std::vector<fs::path> marks_in(const fs::path& folder) {
  std::vector<fs::path> marks;
  for (const fs::path& path : fs::directory_iterator(folder)) {
    if (path.filename().string().starts_with(mark_prefix)) marks.push_back(path);
  }
  return marks;
}

bool is_one_true_mark(const std::vector<fs::path>& marks) {
  return marks.size() == 1 && marks[0].filename().string().starts_with(true_stem(marks[0]));
}

fs::path rename_mark(const fs::path& mark, const std::string& stem) {
  fs::path renamed = mark.parent_path() / fmt::format("{}{:016x}", stem, net::random_number());
  fs::rename(mark, renamed);
  return renamed;
}

// Either name is true, so a renaming needs no force, and one that fails does no harm.
void keep_renaming(fs::path mark, const std::string& stem, const std::stop_token& stop) {
  std::mutex mutex;  // Guards nothing: the wait needs one.
  std::condition_variable_any never_notified;
  std::unique_lock lock(mutex);
  bool complained = false;
  for (bool stopping = false; !stopping;) {
    stopping =
        never_notified.wait_for(lock, stop, renaming_period, [&] { return stop.stop_requested(); });
    try {
      mark = rename_mark(mark, stem);
    } catch (const fs::filesystem_error& error) {
      if (!std::exchange(complained, true)) spdlog::warn("{}", error.what());
    }
  }
}

bool holds_store(const fs::path& folder) {
  return std::ranges::all_of(store_folders, [&](const char* name) {
    std::error_code missing;
    const fs::directory_iterator entries(folder / name, missing);
    return std::any_of(begin(entries), end(entries),
                       [](const fs::path& path) { return path.filename() != "lost+found"; });
  });
}

}  // namespace

bool was_copied(const fs::path& folder) {
  const std::vector<fs::path> marks = marks_in(folder);
  if (!holds_store(folder)) return false;
  if (marks.empty()) return fs::exists(folder / marked_file);
  return !is_one_true_mark(marks);
}

void mark_home(const fs::path& folder) {
  const std::vector<fs::path> marks = marks_in(folder);
  if (!is_one_true_mark(marks)) {
    const fs::path draft = folder / "new-home";
    replace_file(draft, "");
    rename_mark(draft, true_stem(draft));
    force_folder(folder);
    for (const fs::path& mark : marks) fs::remove(mark);
  }
  replace_file(folder / marked_file, "");  // Empty, so that a full disk can take it.
}

HomeMarkKeeper::HomeMarkKeeper(const fs::path& folder) {
  if (!fs::exists(folder / marked_file)) mark_home(folder);
  const fs::path found = marks_in(folder).at(0);
  const std::string stem = true_stem(found);
  thread_ = net::start_thread(
      "strake-home", [found, stem, stop = stop_.get_token()] { keep_renaming(found, stem, stop); });
}

}  // namespace strake
