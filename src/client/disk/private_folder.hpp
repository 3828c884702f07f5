#pragma once
#include <filesystem>

namespace strake::disk {

// This user's own folder inside the one that the program named, which others may be able to enter.
class PrivateFolder {
 public:
  // Makes it if it can. Throws Misuse if a file or another user's folder is in the way.
  explicit PrivateFolder(const std::filesystem::path& parent);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  // Makes it again if it has been deleted. Throws std::system_error unless it is then private.
  void secure() const;
  // Whether other machines may have it open too.
  [[nodiscard]] bool is_remote() const;

 private:
  std::filesystem::path path_;
};

}  // namespace strake::disk
