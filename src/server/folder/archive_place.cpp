#include "folder/archive_place.hpp"

#include <fcntl.h>
#include <mntent.h>

#include <set>

#include <fmt/core.h>

#include "folder/archive.hpp"
#include "store/disk.hpp"
#include "store/file_system.hpp"

namespace strake {
namespace {

namespace fs = std::filesystem;

constexpr const char* archive_note = "archived-to";

std::set<fs::path> mount_points_in(const fs::path& table) {
  std::set<fs::path> points;
  const std::unique_ptr<FILE, int (*)(FILE*)> file(setmntent(table.c_str(), "re"), endmntent);
  mntent entry{};
  std::array<char, 8192> line{};
  while (file && getmntent_r(file.get(), &entry, line.data(), line.size()) != nullptr) {
    points.insert((fs::path(entry.mnt_dir) / "").parent_path());  // With no final slash.
  }
  return points;
}

}  // namespace

std::optional<fs::path> missing_mount(const fs::path& path, const fs::path& wanted,
                                      const fs::path& mounted) {
  const std::set<fs::path> should_be = mount_points_in(wanted);
  const std::set<fs::path> are = mount_points_in(mounted);
  for (fs::path above = fs::weakly_canonical(path); above.has_relative_path();
       above = above.parent_path()) {
    if (are.contains(above)) break;
    if (should_be.contains(above)) return above;
  }
  return std::nullopt;
}

std::optional<fs::path> last_archived_to(const fs::path& database) {
  if (!fs::exists(database / archive_note)) return std::nullopt;
  return PrivateFile(database / archive_note, O_RDONLY).read();
}

void forget_archive(const fs::path& database) {
  if (fs::remove(database / archive_note)) force_folder(database);
}

ArchivePlace::ArchivePlace(fs::path database, const fs::path& archive, std::uint64_t history)
    : database_(std::move(database)),
      archive_(archive),
      folder_(history_folder(fs::absolute(archive), history).lexically_normal()) {}

fs::path ArchivePlace::remembered() const {
  if (written_) return folder_;
  return last_archived_to(database_).value_or("");
}

bool ArchivePlace::archived_before() const { return remembered().filename() == folder_.filename(); }

void ArchivePlace::prepare() const {
  if (fs::exists(folder_)) return;
  if (const auto point = missing_mount(folder_)) {
    throw DiskError(fmt::format("{} is in /etc/fstab, but is not mounted", point->string()));
  }
  if (remembered() == folder_) {
    throw DiskError(fmt::format(
        "{} is missing. Mount its disk. If that is lost, make the folder and take a backup",
        folder_.string()));
  }
  // Not the folders above, whose absence may also mean that a disk is not mounted.
  for (const fs::path& folder : {archive_, folder_}) {
    if (!fs::create_directory(folder)) continue;
    give_to_folder_owner(fs::canonical(folder));
    force_folder(folder / "..");
  }
}

void ArchivePlace::remember() {
  if (noted_) return;
  written_ = true;
  try {
    replace_file(database_ / archive_note, folder_.string());
    noted_ = true;
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch)
    // The database's disk is full, which is no reason to stop the archive. The next call tries.
  }
}

}  // namespace strake
