#pragma once
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>

// Files other than the store's. Everything here throws DiskError.
namespace strake {

// An open file that only the owner of its folder may read.
class PrivateFile {
 public:
  // `flags` are those of open(2).
  PrivateFile(std::filesystem::path path, int flags);
  PrivateFile(const PrivateFile&) = delete;
  PrivateFile& operator=(const PrivateFile&) = delete;
  ~PrivateFile();

  [[nodiscard]] int descriptor() const { return descriptor_; }
  [[nodiscard]] std::string read() const;
  // Returns how much of `into` it filled.
  [[nodiscard]] std::size_t read(std::span<std::byte> into, std::uint64_t offset) const;
  [[nodiscard]] std::uint64_t size() const;
  // Whether its path still leads to it.
  [[nodiscard]] bool in_place() const;
  void write(std::string_view text, std::uint64_t offset = 0) const;
  // For a long file: starts to write it out, and waits for and forgets what lies well before
  // `offset`, so that it never crowds the disk's queue or the operating system's cache.
  void write_behind(std::uint64_t offset) const;
  void truncate(std::uint64_t size) const;
  void force() const;

  // Waits for the file's lock, which lasts until it is closed.
  void lock() const;
  [[nodiscard]] bool try_lock() const;
  [[nodiscard]] bool locked_elsewhere() const;

 private:
  void require(bool succeeded, std::string_view action) const;

  std::filesystem::path path_;
  int descriptor_;
};

void force_folder(const std::filesystem::path& path);

// Durably gives the file this text. A reader, or a crash, finds all of the old or all of the new.
void replace_file(const std::filesystem::path& path, std::string_view text);

}  // namespace strake
