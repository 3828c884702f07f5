#pragma once
#include <map>
#include <set>

#include "files/private_file.hpp"
#include "sim/scheduler.hpp"
#include "support/sim_disk.hpp"

namespace strake::sim {

// A real, temporary folder that a simulated power cut can strike, for code that uses the file
// system directly. The linker sends the program's reads, writes and forces here, and no force
// reaches the real disk. One may exist at a time, and must then hold all that the program writes.
class FrailFolder {
 public:
  explicit FrailFolder(Dice& dice);
  FrailFolder(const FrailFolder&) = delete;
  FrailFolder& operator=(const FrailFolder&) = delete;
  ~FrailFolder();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  // Each name, size and block that was not forced is left old or new, and a block may be garbled.
  void cut_power();
  // Every later write to that file fails, whatever its name.
  void make_unwritable(const Descriptor& file) { node_of(file.get()).unwritable = true; }

  // Runs before each write and force. It may wait; true fails the operation.
  std::function<bool(const SimDisk::Operation&)> before;
  // Likewise before each read, but it must not wait.
  std::function<bool()> before_read;

  // For the program's calls. They say whether the operation works.
  bool on_write(int descriptor, std::uint64_t offset, std::uint64_t size);
  bool on_force(int descriptor);
  [[nodiscard]] bool on_read() const { return inspecting_ || !before_read || !before_read(); }
  static inline FrailFolder* current = nullptr;  // NOLINT: those calls have no other way to it.

 private:
  struct Node {
    PrivateFile file;  // Open, so that it outlasts its name and no other gets its number.
    std::string durable;
    std::set<std::uint64_t> dirty;  // The offsets of blocks.
    bool unwritable = false;
  };
  using Names = std::map<std::string, Node*>;

  [[nodiscard]] Node& node_of(int descriptor);
  [[nodiscard]] Names names_in(const std::filesystem::path& folder);
  [[nodiscard]] std::string remains_of(const Node& node);

  Dice& dice_;
  bool inspecting_ = false;  // Its own reads never fail.
  std::filesystem::path path_;
  std::map<ino_t, Node> nodes_;
  std::map<std::filesystem::path, Names> durable_names_;  // By folder.
};

}  // namespace strake::sim
