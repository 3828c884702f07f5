#pragma once
#include <filesystem>

#include "store/disk.hpp"

namespace strake {

// A real folder, read and written past the operating system's cache. The store keeps its files in
// the subfolders log, pages and state; any of them may be a mount or a symbolic link.
class PosixDisk : public Disk {
 public:
  // Locks the folder for this object's lifetime. Throws DiskError if it is missing or locked.
  explicit PosixDisk(std::filesystem::path folder);
  PosixDisk(const PosixDisk&) = delete;
  PosixDisk& operator=(const PosixDisk&) = delete;
  ~PosixDisk() override;

  std::vector<std::string> list(const std::string& folder) override;
  std::unique_ptr<File> open(const std::string& name) override;
  std::unique_ptr<File> create(const std::string& name) override;
  void read(std::span<const Read> reads) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  void force_folder(const std::string& folder) override;
  std::uint64_t free_bytes(const std::string& folder) override;
  [[nodiscard]] std::string path(const std::string& name) const override;
  [[nodiscard]] std::chrono::system_clock::time_point now() const override;
  [[nodiscard]] Time steady_now() const override { return LeaseClock::now(); }
  std::uint64_t random() override;

 private:
  std::filesystem::path root_;
  int lock_;
};

}  // namespace strake
