#pragma once
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "store/directory.hpp"

// Files other than the store's. Everything here throws DiskError.
namespace strake {

// An open file that only the owner of its folder may read.
class PrivateFile {
 public:
  // `flags` are those of open(2).
  PrivateFile(const Directory& folder, const std::string& name, int flags);
  PrivateFile(const std::filesystem::path& path, int flags);

  [[nodiscard]] std::string read() const;
  // Returns how much of `into` it filled.
  [[nodiscard]] std::size_t read(std::span<std::byte> into, std::uint64_t offset) const;
  [[nodiscard]] std::uint64_t size() const;
  void write(std::string_view text, std::uint64_t offset = 0) const;
  // For a long file: starts to write it out, and waits for and forgets what lies well before
  // `offset`, so that it never crowds the disk's queue or the operating system's cache.
  void write_behind(std::uint64_t offset) const;
  void truncate(std::uint64_t size) const;
  void force() const;

  // Waits for the file's lock, which lasts until it is closed.
  void lock() const;
  [[nodiscard]] bool locked_elsewhere() const;

 private:
  void require(bool succeeded, std::string_view action) const;

  std::filesystem::path path_;
  Descriptor descriptor_;
};

void force_folder(const std::filesystem::path& path);

// Durably gives the file this text. A reader, or a crash, finds all of the old or all of the new.
void replace_file(const Directory& folder, const std::string& name, std::string_view text);

}  // namespace strake
