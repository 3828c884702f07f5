#pragma once
#include <sys/types.h>

#include <cerrno>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "store/disk/disk.hpp"

namespace strake {

// Throws DiskError: "cannot ACTION PATH: the text of `error`".
[[noreturn]] void throw_disk_error(std::string_view action, const std::filesystem::path& path,
                                   int error = errno);
// Whether an errno says that a disk, a quota or a limit on file size is exhausted.
[[nodiscard]] bool is_no_room(int error);

// Another server is running on the folder.
class FolderInUse : public DiskError {
 public:
  using DiskError::DiskError;
};

// Owns a file descriptor, or none.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  [[nodiscard]] int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_;
};

// An open directory. Its files are reached through its descriptor, so they stay the same files
// whatever becomes of the path. Copies share the descriptor. Thread-safe. Calls throw DiskError.
class Directory {
 public:
  explicit Directory(const std::filesystem::path& path);
  // Nothing if there is no such directory.
  [[nodiscard]] static std::optional<Directory> find(const std::filesystem::path& path);
  [[nodiscard]] std::optional<Directory> find_child(const std::string& name) const;
  // Makes it if need be, for its owner alone. Its name is durable either way.
  [[nodiscard]] Directory make_child(const std::string& name) const;
  // Removes an empty one, if it is there.
  void remove_child(const std::string& name) const;  // With its files.
  // The same directory, in which files can be made, opened for writing, renamed and removed only
  // while `child` exists. Each of those puts a name into `child`, which a network file system must
  // ask its server to do, whatever it has cached.
  [[nodiscard]] Directory through(const std::string& child) const;
  // The same directory, through a descriptor that shares no lock with this one.
  [[nodiscard]] Directory reopened() const;
  // The same directory. What root makes in it or below, in a directory of root's own such as a
  // mount point, goes to the owner of the file `name`, if there is one.
  [[nodiscard]] Directory for_owner_of(const std::string& name) const;
  // Whether this process can make files for that owner.
  [[nodiscard]] bool may_act_for_owner() const;

  // The path by which it was opened. For messages only.
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] int descriptor() const { return descriptor_->get(); }
  [[nodiscard]] bool same_as(const Directory& other) const;

  [[nodiscard]] std::vector<std::string> list() const;  // In ascending order.
  [[nodiscard]] bool contains(const std::string& name) const;
  // `flags` are those of open(2). A new file is for its owner alone, and one that root makes goes
  // to the directory's owner. The first gives none if it fails, and leaves the cause in errno.
  [[nodiscard]] Descriptor try_open(const std::string& name, int flags) const;
  [[nodiscard]] Descriptor open(const std::string& name, int flags) const;
  // Both replace `to` atomically. The first says whether the disk had room for the name.
  [[nodiscard]] bool try_rename(const std::string& from, const std::string& to) const;
  void rename(const std::string& from, const std::string& to) const;
  // Says whether there was such a file.
  bool remove(const std::string& name) const;  // NOLINT(modernize-use-nodiscard)
  // Makes its creates, renames and removes durable.
  void force() const;
  // Makes durable the names that lead to it, whoever made them.
  void force_path() const;
  [[nodiscard]] std::uint64_t free_bytes() const;

 private:
  struct Owner {
    uid_t user;
    gid_t group;
  };

  Directory(Descriptor descriptor, std::filesystem::path path);
  [[nodiscard]] static std::optional<Directory> find_at(int parent, const char* name,
                                                        std::filesystem::path path);
  [[nodiscard]] std::optional<Directory> find_below(const char* name,
                                                    std::filesystem::path path) const;
  // These three set errno if they fail.
  [[nodiscard]] Descriptor open_directly(const std::string& name, int flags) const;
  [[nodiscard]] bool rename_directly(const std::string& from, const std::string& to) const;
  [[nodiscard]] bool enter_passage(const std::string& name) const;
  [[nodiscard]] bool give_to_owner(int file) const;

  std::shared_ptr<const Descriptor> descriptor_;
  std::filesystem::path path_;
  std::optional<Owner> owner_;
  std::string passage_;  // The child that through() named, and a slash.
};

}  // namespace strake
