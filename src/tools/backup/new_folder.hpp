#pragma once
#include <filesystem>
#include <vector>

namespace strake::backup {

// A folder that a command is filling. Unless it is kept, what was put there goes with this object.
class NewFolder {
 public:
  // Makes it if need be. Throws WrongFolder if it holds any file, or another command is filling it.
  explicit NewFolder(std::filesystem::path path);
  NewFolder(const NewFolder&) = delete;
  NewFolder& operator=(const NewFolder&) = delete;
  ~NewFolder();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  void keep();

 private:
  std::filesystem::path path_;
  std::vector<std::filesystem::path> found_;  // The folders that were there, such as mount points.
  bool kept_ = false;
};

}  // namespace strake::backup
