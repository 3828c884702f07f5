#pragma once
#include <filesystem>
#include <set>

#include "base/mutex.hpp"
#include "files/record_file.hpp"
#include "store/disk/posix_disk.hpp"

namespace strake::backup {

// A folder that a command is filling. Unless it is kept, what the command made there goes with
// this object, or, after a kill, a power cut or a failed removal, with the next one for that
// folder. Nothing else does. Thread-safe.
class NewFolder {
 public:
  // Makes it if need be. Throws WrongFolder if it holds any other file, or another command is
  // filling it.
  explicit NewFolder(const std::filesystem::path& path);
  NewFolder(const NewFolder&) = delete;
  NewFolder& operator=(const NewFolder&) = delete;
  ~NewFolder();

  // Whether a command is filling it, or was stopped as it did.
  [[nodiscard]] static bool is_unfinished(const Directory& folder);

  [[nodiscard]] const std::filesystem::path& path() const { return directory_.path(); }
  [[nodiscard]] const Directory& directory() const { return directory_; }
  [[nodiscard]] RecordWriter make_file(const std::string& name, FileKind kind);
  // The command is about to make files or folders, whose `names` are relative to this one. They
  // count as made from now on, since a call that fails may yet have taken effect.
  void expect(const std::vector<std::string>& names);
  void keep();

 private:
  bool made_folder_;
  Directory directory_;
  PrivateFile marker_;
  Mutex mutex_;
  std::uint64_t listed_bytes_ STRAKE_GUARDED_BY(mutex_) = 0;
  std::set<std::string> made_ STRAKE_GUARDED_BY(mutex_);
  bool kept_ = false;
};

// A store's disk in a NewFolder, which it tells of all that the store makes.
class NewDisk final : public PosixDisk {
 public:
  explicit NewDisk(NewFolder& folder) : PosixDisk(folder.directory()), folder_(folder) {}

  void make_folder(const std::string& folder) override;
  std::unique_ptr<File> create(const std::string& name) override;
  bool rename(const std::string& from, const std::string& to) override;

 private:
  NewFolder& folder_;
};

}  // namespace strake::backup
