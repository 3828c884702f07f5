#pragma once
#include <filesystem>
#include <thread>

// Tells a database's folder from a copy of it.
//
// The home mark is an empty file. Its name holds a digest of the inode numbers and birth times of
// itself and of the store's folders, which survive a reboot, a remount and a rename, and which no
// copy can keep. The name also holds a random number that changes while a server runs, so an old
// copy that is written over the same files leaves a second mark.
//
// Everything here throws DiskError.
namespace strake {

// False if the folder has never had a mark, or lacks a part of the store, which the store reports.
[[nodiscard]] bool was_copied(const std::filesystem::path& folder);

// Durably replaces the folder's marks with a true one. After a crash, was_copied() gives either
// its old answer or false.
void mark_home(const std::filesystem::path& folder);

// For as long as a server may change a folder that was not copied: marks it if it has no mark, and
// renames the mark once a second and at the end.
class HomeMarkKeeper {
 public:
  explicit HomeMarkKeeper(const std::filesystem::path& folder);
  HomeMarkKeeper(const HomeMarkKeeper&) = delete;
  HomeMarkKeeper& operator=(const HomeMarkKeeper&) = delete;
  ~HomeMarkKeeper() { stop_.request_stop(); }

 private:
  std::stop_source stop_;
  std::jthread thread_;
};

}  // namespace strake
