#pragma once
#include <array>
#include <chrono>
#include <cstdint>
#include <future>
#include <memory>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include <strake/errors.hpp>
#include <strake/ids.hpp>

#include "base/time.hpp"

// All that the store knows of the outside world, so that a simulator can stand in for it.
namespace strake {

// Offsets, sizes and memory addresses of reads and writes are multiples of this. A power loss
// leaves each block that was being written in any state, and no other block changed.
inline constexpr std::size_t block_size = 4096;

// An operation failed. Whatever was written since the last good force may be lost.
class DiskError : public Error {
 public:
  using Error::Error;
};

// The process or the system can open no more files. That says nothing of the disk.
class NoDescriptors : public DiskError {
 public:
  using DiskError::DiskError;
};

// Safe for concurrent use. Every call may wait, and may throw DiskError.
class File {
 public:
  struct Read {
    std::uint64_t offset = 0;
    std::span<std::byte> into;
  };

  static constexpr std::size_t reads_at_once = 32;

  virtual ~File() = default;
  [[nodiscard]] virtual std::uint64_t size() = 0;
  // Grows the file with zeros to at least `size`, or says that the disk has no room.
  [[nodiscard]] virtual bool reserve(std::uint64_t size) = 0;
  // Gives the space past `size` back.
  virtual void truncate(std::uint64_t size) = 0;
  // Does the reads side by side, in rounds of `reads_at_once`. What lies past the end reads as
  // zeros.
  virtual void read(std::span<const Read> reads) = 0;
  // One read that may go on while the caller works. Destroying the future waits for it.
  [[nodiscard]] virtual std::future<void> read_soon(Read one) {
    return std::async(std::launch::deferred, [this, one] { read({&one, 1}); });
  }
  // Has the next read of this block come from the disk, or says that a cache keeps it.
  [[nodiscard]] virtual bool uncache(std::uint64_t /*offset*/) { return true; }
  // Both write only to reserved space. The second returns once these bytes are durable.
  virtual void write(std::uint64_t offset, Bytes bytes) = 0;
  virtual void write_forced(std::uint64_t offset, Bytes bytes) = 0;
  // Makes the file's size and contents durable, but not its name.
  virtual void force() = 0;
};

inline constexpr std::array store_folders = {"state", "pages", "log"};

// A database's folder. Files are named "folder/file", and each folder may be a disk of its own.
// Safe for concurrent use. Every call but the clocks may wait, and may throw DiskError.
class Disk {
 public:
  virtual ~Disk() = default;
  // Makes it if it is missing, and its name durable. Only while nothing else uses the disk.
  virtual void make_folder(const std::string& folder) = 0;
  // The names, folder included, in ascending order. A missing folder is empty.
  [[nodiscard]] virtual std::vector<std::string> list(const std::string& folder) = 0;
  // Null if there is no such file.
  [[nodiscard]] virtual std::unique_ptr<File> open(const std::string& name) = 0;
  // Makes an empty file. Null if the disk has no room.
  [[nodiscard]] virtual std::unique_ptr<File> create(const std::string& name) = 0;
  // Within one folder. Replaces `to` atomically, or says that there is no room for the name.
  [[nodiscard]] virtual bool rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& name) = 0;
  // Makes the folder's creates, renames and removes durable.
  virtual void force_folder(const std::string& folder) = 0;
  [[nodiscard]] virtual std::uint64_t free_bytes(const std::string& folder) = 0;
  // A number for a file, a folder or, as "", the database's folder. Renames, remounts and reboots
  // keep it, and a copy has another.
  [[nodiscard]] virtual std::uint64_t fingerprint(const std::string& name) = 0;
  // Whether a folder or file is no link of any kind and no mount, and so no other database's.
  [[nodiscard]] virtual bool lies_inside(const std::string& name) = 0;
  // One whose path no longer leads to the folder that is in use, if any.
  [[nodiscard]] virtual std::optional<std::string> displaced_folder() { return std::nullopt; }
  // On some file systems even overwriting takes space, and some is held back for that. These say
  // whether writes have begun to use it up, and take it back if there is room. The first never
  // waits.
  [[nodiscard]] virtual bool overwrites_lack_room() const { return false; }
  virtual void restore_room_for_overwrites() {}
  // How to name a file or folder to an operator.
  [[nodiscard]] virtual std::string path(const std::string& name) const = 0;
  // The time of day, which may step either way. It only dates the log's groups.
  [[nodiscard]] virtual std::chrono::system_clock::time_point now() const = 0;
  // For measuring how long something has taken.
  [[nodiscard]] virtual Time steady_now() const { return LeaseClock::now(); }
  // For a thread that polls.
  virtual void sleep(Duration span) { std::this_thread::sleep_for(span); }
  // A number that no client can guess.
  [[nodiscard]] virtual std::uint64_t random() = 0;
};

}  // namespace strake
