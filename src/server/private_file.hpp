#pragma once
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

// The few small files that the server keeps beside the store's. Everything here throws DiskError.
namespace strake::server {

// An open file that only the owner of its folder may read.
class PrivateFile {
 public:
  // `flags` are those of open(2).
  PrivateFile(std::filesystem::path path, int flags);
  PrivateFile(const PrivateFile&) = delete;
  PrivateFile& operator=(const PrivateFile&) = delete;
  ~PrivateFile();

  [[nodiscard]] std::string read() const;
  // Writes from the start of the file.
  void write(std::string_view text) const;
  void force() const;

  // Waits for the file's lock, which lasts until it is closed.
  void lock() const;
  [[nodiscard]] bool locked_elsewhere() const;

 private:
  void require(bool succeeded, std::string_view action) const;

  std::filesystem::path path_;
  int descriptor_;
};

// Durably gives the file this text. A reader, or a crash, finds all of the old or all of the new.
void replace_file(const std::filesystem::path& path, std::string_view text);

}  // namespace strake::server
