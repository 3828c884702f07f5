#include "runtime/health/last_backup.hpp"

#include <charconv>

#include <spdlog/spdlog.h>
#include <strake/errors.hpp>

#include "folder/folder.hpp"

namespace strake::server {

LastBackup::LastBackup(const Directory& folder) : folder_(folder) {
  try {
    if (!folder.contains(Folder::last_backup_file)) return;
    const std::string text = read_needed_file(folder, Folder::last_backup_file);
    std::uint32_t seconds = 0;
    std::from_chars(text.data(), text.data() + text.size(), seconds);
    seconds_ = seconds;
  } catch (const Error& error) {
    spdlog::warn("the time of the last backup is not known: {}", error.what());
  }
}

void LastBackup::note(WallTime time) try {
  const MutexLock lock(writing_);
  seconds_ = static_cast<std::uint32_t>(std::chrono::system_clock::to_time_t(time));
  replace_file(folder_, Folder::last_backup_file, fmt::format("{}\n", seconds_.load()));
} catch (const Error& error) {
  spdlog::warn("a restart will forget the time of this backup: {}", error.what());
}

std::optional<LastBackup::WallTime> LastBackup::time() const {
  const std::uint32_t seconds = seconds_;
  return seconds != 0 ? std::optional(WallTime(std::chrono::seconds(seconds))) : std::nullopt;
}

}  // namespace strake::server
