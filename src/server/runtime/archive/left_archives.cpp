#include "runtime/archive/left_archives.hpp"

#include <fmt/core.h>

#include "archive/link.hpp"
#include "archive/mark.hpp"

namespace strake::server {
namespace {

namespace fs = std::filesystem;

constexpr Duration between_looks_for_left_archives = std::chrono::milliseconds(250);

bool has_backup_since_leaving(const Directory& database) {
  std::error_code missing;
  const auto left = fs::last_write_time(database.path() / unmarked_archives_file, missing);
  return !missing &&
         fs::last_write_time(database.path() / Folder::last_backup_file, missing) > left;
}

}  // namespace

LeftArchives::LeftArchives(std::shared_ptr<const ArchiveChoice> choice, Directory database,
                           Newest newest)
    : choice_(std::move(choice)), database_(std::move(database)), newest_(std::move(newest)) {
  thread_ = net::start_thread("strake-left", [this] {
    for (bool ends = false; !ends;) {
      try {
        look();
      } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): it looks again.
      }
      MutexLock lock(mutex_);
      ends = changed_.wait_for(lock, between_looks_for_left_archives,
                               [this]() STRAKE_REQUIRES(mutex_) { return ending_; });
    }
  });
}

LeftArchives::~LeftArchives() {
  const MutexLock lock(mutex_);
  ending_ = true;
  changed_.notify_all();
}

void LeftArchives::look() {
  const auto last = std::exchange(used_, choice_->place());
  if (last && last->identity != 0 && (!used_ || used_->identity != last->identity))
    attempts_[last->path];
  std::set<fs::path> unmarked = unmarked_archives(database_);
  // The command may have yet to make its change, or have failed.
  const auto is_used = [&](const fs::path& path) {
    return used_ && is_same_path(path, used_->path);
  };
  std::erase_if(unmarked, is_used);
  for (const fs::path& path : unmarked) attempts_[path];
  std::erase_if(attempts_,
                [&](auto& entry) { return is_used(entry.first) || is_marked(entry.first); });
  const bool is_backed_up = !unmarked.empty() && has_backup_since_leaving(database_);
  std::erase_if(unmarked, [&](const fs::path& path) {
    const bool is_over = is_backed_up || !attempts_.contains(path);
    if (is_over) list_as_unmarked(database_, path, /*listed=*/false);
    return is_over;
  });
  const MutexLock lock(mutex_);
  unmarked_ = std::move(unmarked);
}

bool LeftArchives::is_marked(const fs::path& archive) {
  std::optional<net::Errand<bool>>& attempt = attempts_.at(archive);
  if (attempt && !attempt->ends_within({})) return false;
  if (attempt && attempt->result()) return true;
  const auto newest = newest_();
  if (!newest) return false;
  attempt.emplace("strake-mark", [folder = archive / history_folder_name(choice_->history()),
                                  mark = ArchiveMark{.feared = *newest + 1}] {
    try {
      mark.write(Directory(folder));
      return true;
    } catch (const Error&) {
      return false;
    }
  });
  return false;
}

void LeftArchives::add_to(core::HostReport& report) const {
  const MutexLock lock(mutex_);
  for (const fs::path& path : unmarked_) {
    report.problems.push_back(fmt::format(
        "the archive in {} does not know that it was left, so a restore from it may lack commits "
        "without saying so. Mount or repair it. If it is gone for good, take a backup from this "
        "server, or remove {}",
        path.string(), (database_.path() / unmarked_archives_file).string()));
  }
}

}  // namespace strake::server
