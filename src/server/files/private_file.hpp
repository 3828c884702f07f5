#pragma once
#include <fcntl.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/codec.hpp"
#include "store/disk/directory.hpp"

// Files other than the store's. Everything here throws DiskError.
namespace strake {

// An open file that only the owner of its folder may read.
class PrivateFile {
 public:
  // `flags` are those of open(2).
  PrivateFile(const Directory& folder, const std::string& name, int flags);

  [[nodiscard]] std::string read() const;
  // Returns how much of `into` it filled, which is less than all only at the file's end.
  [[nodiscard]] std::size_t read(std::span<std::byte> into, std::uint64_t offset) const;
  // For bytes that the file is known to have.
  void read_exactly(std::span<std::byte> into, std::uint64_t offset) const;
  [[nodiscard]] std::uint64_t size() const;
  void write(std::string_view text, std::uint64_t offset = 0) const;
  // For a long file: starts to write it out, and waits for and forgets what lies well before
  // `offset`, so that it never crowds the disk's queue or the operating system's cache.
  void write_behind(std::uint64_t offset) const;
  // Starts to write out what has changed, and does not wait.
  void start_writing() const;
  // Writes a range out in pieces of this size, one after another, and forgets what is before it.
  void write_out(std::uint64_t begin, std::uint64_t end, std::size_t piece) const;
  // Where the file system can. Writes must then be of whole blocks, from aligned memory.
  void bypass_cache() const;
  void truncate(std::uint64_t size) const;
  void force() const;
  // Likewise, but not the file's times, which spares the file system's journal after an overwrite.
  void force_data() const;

  // Waits for the file's lock, which lasts until it is closed.
  void lock() const;
  [[nodiscard]] bool try_lock() const;
  [[nodiscard]] bool locked_elsewhere() const;
  // Likewise for a lock that any number may hold at once.
  void share_lock() const;
  [[nodiscard]] bool shared_elsewhere() const;

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  // Whether its name in `folder` leads to this very file.
  [[nodiscard]] bool is_at(const Directory& folder) const;
  // Takes the owner, group and mode of the folder's file `name`, if there is one.
  void copy_access(const Directory& folder, const std::string& name) const;
  void let_owner_write() const;
  // Whether it is immutable, or may only be appended to.
  [[nodiscard]] bool is_frozen() const;

 private:
  void require(bool succeeded, std::string_view action) const;

  std::filesystem::path path_;
  Descriptor descriptor_;
};

// From `begin` up to `end` of one file, to the offset `at` of another.
void copy_range(const PrivateFile& from, std::uint64_t begin, std::uint64_t end,
                const PrivateFile& to, std::uint64_t at);

[[nodiscard]] bool is_link(const Directory& folder, const std::string& name);

// Throws Corrupt if the file is missing.
[[nodiscard]] std::string read_needed_file(const Directory& folder, const std::string& name);
[[noreturn]] void report_unusable(const std::filesystem::path& path, std::string_view why);

// Throws Corrupt if the file is missing, or `parse` finds its text Malformed.
template <class Parse>
[[nodiscard]] auto parse_file(const Directory& folder, const std::string& name, Parse parse) {
  try {
    return parse(read_needed_file(folder, name));
  } catch (const Malformed& error) {
    report_unusable(folder.path() / name, error.what());
  }
}

// Where replace_file() puts the new text first.
[[nodiscard]] inline std::string draft_of(const std::string& name) { return name + ".new"; }
// Gives the draft this text and the file's owner and mode, or fails and leaves no draft.
void write_draft(const Directory& folder, const std::string& name, std::string_view text);
// Durably puts that draft in the place of the file, or fails and leaves no draft.
void commit_draft(const Directory& folder, const std::string& name);
// Durably gives the file this text. A reader, or a crash, finds all of the old or all of the new.
// Whoever could read the old file can read the new one, or else nothing is changed.
void replace_file(const Directory& folder, const std::string& name, std::string_view text);
// Likewise, with whatever `fill` writes.
using FillFile = std::function<void(const PrivateFile&)>;
void replace_file(const Directory& folder, const std::string& name, const FillFile& fill);

}  // namespace strake
