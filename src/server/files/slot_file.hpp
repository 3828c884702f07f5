#pragma once
#include "files/private_file.hpp"
#include "store/disk/frame.hpp"

namespace strake {

// One small value that is rewritten in place, which works on a full disk. The file has two blocks,
// and a write never goes to the one that was forced last, so a crash or a reader finds a whole
// value. Calls throw DiskError.
class SlotFile {
 public:
  // Nothing if there is no such file. Throws Corrupt if neither block is whole. Fields that
  // were added at the end of T since it was written are zero. `unreadable` is as for newest_slot().
  template <class T>
  [[nodiscard]] static std::optional<T> read(const Directory& folder, const std::string& name,
                                             bool* unreadable = nullptr) {
    if (!folder.contains(name)) return std::nullopt;
    const auto slot = newest_slot_or_twin(PrivateFile(folder, name, O_RDONLY), unreadable);
    try {
      if (slot) {
        std::array<std::byte, block_size> bytes{};
        copy_bytes(slot->value.bytes(), bytes.data());
        return Decoder(bytes).get<T>();
      }
    } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): reported below.
    }
    report_damage(folder.path() / name);
  }

  // Whether a block and its twin are both unsound, so that read() may give the value before the
  // last.
  [[nodiscard]] static bool may_lack_last_write(const Directory& folder, const std::string& name);

  // If the disk will not give a block, puts a new file in its place, with the other block's value
  // or else `initial`. That may undo the last write. Throws FolderInUse if it has a writer.
  static void replace_if_unreadable(const Directory& folder, const std::string& name,
                                    const Buffer& initial);

  // Makes it, with `initial`, if it is missing or damaged. Throws FolderInUse if it has a writer.
  SlotFile(const Directory& folder, const std::string& name, const Buffer& initial);

  // Readers see it at once, and a crash may undo it until force(). A twin is a copy of its block,
  // after the first two. With one, damage to that block does not undo the write.
  void write(const Buffer& value, bool with_twin = false);
  void force();
  [[nodiscard]] const PrivateFile& file() const { return file_; }

 private:
  struct Slot {
    std::uint64_t sequence = 0;  // Even in the first block, and odd in the second.
    Buffer value;
  };

  [[nodiscard]] static std::optional<Slot> slot_at(const PrivateFile& file, std::uint64_t offset,
                                                   bool* unreadable);
  // Given `unreadable`, it passes a block that the disk will not give, and says so there.
  [[nodiscard]] static std::optional<Slot> newest_slot(const PrivateFile& file,
                                                       bool* unreadable = nullptr,
                                                       std::uint64_t from = 0);
  [[nodiscard]] static std::optional<Slot> newest_slot_or_twin(const PrivateFile& file,
                                                               bool* unreadable);
  static void lock(const PrivateFile& file);
  static void replace(const Directory& folder, const std::string& name, const Buffer& value);
  [[nodiscard]] static std::string block_of(const Slot& slot);
  [[nodiscard]] static PrivateFile open(const Directory& folder, const std::string& name,
                                        const Buffer& initial);
  [[noreturn]] static void report_damage(const std::filesystem::path& path);

  PrivateFile file_;
  std::uint64_t forced_ = 0;  // The sequence of the block that must be left alone.
  bool written_ = false;
};

}  // namespace strake
