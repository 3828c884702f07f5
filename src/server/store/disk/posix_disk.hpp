#pragma once
#include <map>

#include "store/disk/ballast.hpp"

namespace strake {

// A real folder, read and written past the operating system's cache. The store keeps its files in
// the subfolders log, pages and state; any of them may be a mount or a symbolic link.
class PosixDisk : public Disk {
 public:
  enum class Access : std::uint8_t {
    write,
    read,
    peek,  // Reads without any lock, while another process may be writing.
  };

  // Holds and locks the folder and its subfolders for this object's lifetime. Throws FolderInUse.
  explicit PosixDisk(const Directory& folder, Access access = Access::write);
  explicit PosixDisk(const std::filesystem::path& folder) : PosixDisk(Directory(folder)) {}
  PosixDisk(const PosixDisk&) = delete;
  PosixDisk& operator=(const PosixDisk&) = delete;
  ~PosixDisk() override = default;

  [[nodiscard]] const Directory& directory() const { return root_; }

  void make_folder(const std::string& folder) override;
  std::vector<std::string> list(const std::string& folder) override;
  std::unique_ptr<File> open(const std::string& name) override;
  std::unique_ptr<File> create(const std::string& name) override;
  bool rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  void force_folder(const std::string& folder) override;
  std::uint64_t free_bytes(const std::string& folder) override;
  std::uint64_t fingerprint(const std::string& name) override;
  std::optional<std::string> displaced_folder() override;
  bool lies_inside(const std::string& name) override;
  [[nodiscard]] bool overwrites_lack_room() const override;
  void restore_room_for_overwrites() override;
  [[nodiscard]] std::string path(const std::string& name) const override;
  [[nodiscard]] std::chrono::system_clock::time_point now() const override;
  std::uint64_t random() override;

 private:
  void hold(const std::string& name, const Directory& folder);
  // The subfolder that a name lies in or is. If there is none, one gives null and the other throws.
  [[nodiscard]] const Directory* find(const std::string& name) const;
  [[nodiscard]] const Directory& held(const std::string& name) const;
  // Null if the file system needs none.
  [[nodiscard]] std::shared_ptr<Ballast> ballast_for(const std::string& name) const;

  Directory root_;
  const Access access_;
  std::map<std::string, Directory> folders_;
  // By subfolder. Those on one file system share theirs.
  std::map<std::string, std::shared_ptr<Ballast>> ballasts_;
};

}  // namespace strake
