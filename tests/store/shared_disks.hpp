#pragma once
#include <array>
#include <string>

#include "support/sim_disk.hpp"

namespace strake::test {

// Spreads a simulated database's folders over one, two or three disks, which another program
// may fill.
class SharedDisks {
 public:
  using Layout = std::array<std::size_t, store_folders.size()>;  // The disk of each folder.
  static constexpr Layout one{0, 0, 0};
  static constexpr Layout log_apart{0, 0, 1};
  static constexpr Layout pages_apart{0, 1, 0};
  static constexpr Layout state_apart{1, 0, 0};
  static constexpr Layout three{0, 1, 2};

  SharedDisks(SimDisk& disk, const Layout& layout);
  SharedDisks(const SharedDisks&) = delete;
  SharedDisks& operator=(const SharedDisks&) = delete;
  ~SharedDisks() { disk_.before = nullptr; }

  // Each is about the disk that holds the folder.
  void leave_free(const std::string& folder, std::uint64_t bytes);
  // From now on the other program takes all that comes free, before the store's next call.
  void keep_full(const std::string& folder);
  // It keeps what it has.
  void stop_filling();
  void free_all();

  // Runs before each operation.
  std::function<void(const SimDisk::Operation&)> before;

 private:
  struct Device {
    std::uint64_t capacity = std::uint64_t{1} << 40;
    bool kept_full = false;
  };

  [[nodiscard]] std::size_t device_of(const std::string& folder) const;
  [[nodiscard]] std::uint64_t used(std::size_t device) const;
  void share_out();

  SimDisk& disk_;
  const Layout layout_;
  std::array<Device, store_folders.size()> devices_;
  bool resized_ = true;  // By the last operation.
};

}  // namespace strake::test
